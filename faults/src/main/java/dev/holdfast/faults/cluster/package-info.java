/** Real processes, and the means to harm them from outside. */
package dev.holdfast.faults.cluster;

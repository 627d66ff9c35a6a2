/** Which faults strike whom, and when. */
package dev.holdfast.faults.nemesis;

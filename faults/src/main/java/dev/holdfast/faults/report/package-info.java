/** What a person reads after a run. */
package dev.holdfast.faults.report;

/** Buyers, readers and watchers, and the audit that closes a run. */
package dev.holdfast.faults.load;

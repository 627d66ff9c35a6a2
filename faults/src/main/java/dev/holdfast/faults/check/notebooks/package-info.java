/** Judges the record of the Notebooks application, with each notebook's archive as its ledger. */
package dev.holdfast.faults.check.notebooks;

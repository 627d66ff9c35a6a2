/**
 * The load on the Notebooks application, which goes through the real Java and TypeScript clients.
 */
package dev.holdfast.faults.load.notebooks;

/** Judges a record against the promises. Nothing here touches a cluster. */
package dev.holdfast.faults.check;

/** A process's data folder and run folder: their lock, their syncs, and the mark in memory. */
package dev.holdfast.host.folder;

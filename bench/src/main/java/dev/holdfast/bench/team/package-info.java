/**
 * How the processes of a run keep in step and pool what they saw. Only times, numbers and records
 * travel here; each process decides what to do from its own flags.
 */
package dev.holdfast.bench.team;

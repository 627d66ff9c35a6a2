/**
 * The command line. {@link dev.holdfast.cli.Commands} lists the commands. Those that make a cluster
 * and run its processes are here, and those that work on a running one are in {@code operate}.
 */
package dev.holdfast.cli;

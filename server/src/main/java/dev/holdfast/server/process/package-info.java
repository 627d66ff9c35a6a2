/**
 * What a process has only one of, and all its parts share: the budgets of heap and sockets, its
 * threads' priorities, its calls to the kernel, its messages for the operator, and the way it
 * halts.
 */
package dev.holdfast.server.process;

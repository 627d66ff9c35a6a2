/**
 * What a process has only one of, and all its parts share: the budgets of heap and sockets, its
 * threads' priorities, and its calls to the kernel.
 */
package dev.holdfast.server.process;

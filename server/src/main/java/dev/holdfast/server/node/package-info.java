/** Puts a node together from its real parts, starts it, and stops it. */
package dev.holdfast.server.node;

/** A process's messages for the operator, and the way it halts. */
package dev.holdfast.host.log;

/** A process's threads for work in the background. */
package dev.holdfast.host.thread;

/** Which release a process runs, and with which others it can share a cluster. */
package dev.holdfast.host.release;

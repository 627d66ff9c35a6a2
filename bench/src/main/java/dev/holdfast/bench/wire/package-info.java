/** Larkfield's outside contract as this tool reads it, and the threads that carry it. */
package dev.holdfast.bench.wire;

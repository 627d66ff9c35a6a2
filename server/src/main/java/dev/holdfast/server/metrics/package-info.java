/** What a node shows of itself: Prometheus metrics, and the log of its shards' fortunes. */
package dev.holdfast.server.metrics;

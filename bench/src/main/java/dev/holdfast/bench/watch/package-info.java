/** The browsers: real WebSocket connections that watch the hot show. */
package dev.holdfast.bench.watch;

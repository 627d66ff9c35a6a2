/**
 * Carries attempts at durable calls to outside services, over HTTP/1.1 or HTTP/2, with or without
 * TLS. It never repeats an attempt: the runtime does, with back-off and under the same key.
 *
 * <p>{@link dev.holdfast.server.call.HttpCalls} runs on the loop, and deals attempts out to a few
 * threads. Each of those has a pool of connections for each destination, which it shares with no
 * one, so nothing here takes a lock.
 */
package dev.holdfast.server.call;

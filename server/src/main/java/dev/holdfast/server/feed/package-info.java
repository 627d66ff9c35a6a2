/**
 * The WebSockets of a relay. {@code Watchers} takes a connection from the HTTP server and gives it
 * to one of a few {@code Pusher} threads, which do nothing else, so that no request waits behind a
 * push.
 */
package dev.holdfast.server.feed;

/**
 * HTTP/1.1, on the node's loop and on threads of its own. {@link
 * dev.holdfast.server.http.HttpServer} turns connections into {@link
 * dev.holdfast.server.http.Exchange}s for a service; {@link dev.holdfast.server.http.Gateway} is
 * the service that carries them to the node's loop.
 */
package dev.holdfast.server.http;

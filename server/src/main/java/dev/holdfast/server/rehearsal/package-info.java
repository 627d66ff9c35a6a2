/**
 * The world around the throw-away cluster on which a starting node gets its code compiled: a
 * coordinator, clients and outside services, all inside the process.
 */
package dev.holdfast.server.rehearsal;

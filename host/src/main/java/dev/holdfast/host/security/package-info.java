/**
 * Who may talk to a process: a cluster's certificates, the TLS made from them, and the admin token.
 * docs/security.md says what they protect against.
 */
package dev.holdfast.host.security;

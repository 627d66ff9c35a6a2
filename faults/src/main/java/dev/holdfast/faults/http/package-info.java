/** The outside parties: an HTTP client, a watcher and the payment provider. */
package dev.holdfast.faults.http;

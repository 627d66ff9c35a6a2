/** The turn of an HTTP request, and the idempotency keys that make it safe to repeat. */
@NullMarked
package dev.holdfast.runtime.serving.request;

import org.jspecify.annotations.NullMarked;

/** The outbox of calls to outside services. */
@NullMarked
package dev.holdfast.runtime.call;

import org.jspecify.annotations.NullMarked;

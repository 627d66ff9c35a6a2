/** The outbox of calls to outside services. */
@NullMarked
package dev.holdfast.runtime.work.call;

import org.jspecify.annotations.NullMarked;

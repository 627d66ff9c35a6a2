/** The one way into an application's code, which keeps its mistakes from stopping a node. */
@NullMarked
package dev.holdfast.runtime.guard;

import org.jspecify.annotations.NullMarked;

/** An application as a node sees it: its types and its routes. */
@NullMarked
package dev.holdfast.runtime.app;

import org.jspecify.annotations.NullMarked;

/** An application as a node sees it: its types, its routes and its JSON. */
@NullMarked
package dev.holdfast.runtime.app;

import org.jspecify.annotations.NullMarked;

/** Calls and watches objects from Java: see {@link dev.holdfast.client.Holdfast}. */
@NullMarked
package dev.holdfast.client;

import org.jspecify.annotations.NullMarked;

/**
 * Rewrites an application's classes so that its code can be stopped, and loads them afresh after
 * that. It contains mistakes, and is no defence against malice.
 */
@NullMarked
package dev.holdfast.sandbox;

import org.jspecify.annotations.NullMarked;

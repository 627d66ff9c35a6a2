/**
 * The rules of JSON that a node and the Java client share. They are no part of the client's API.
 */
@NullMarked
package dev.holdfast.json.rules;

import org.jspecify.annotations.NullMarked;

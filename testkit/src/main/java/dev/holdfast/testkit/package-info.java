/**
 * Tests an application's objects through failures: see {@link dev.holdfast.testkit.TestCluster}.
 */
@NullMarked
package dev.holdfast.testkit;

import org.jspecify.annotations.NullMarked;

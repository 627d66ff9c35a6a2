/**
 * A node's side of a continuous backup. It dates the log so that every moment is a consistent cut,
 * and uploads applied entries and bases. It never looks into an object's rows. See
 * journal/continuous-backup.md.
 */
@NullMarked
package dev.holdfast.runtime.backup.upload;

import org.jspecify.annotations.NullMarked;

/** The files of a continuous backup: their names, their bytes, and the place that holds them. */
@NullMarked
package dev.holdfast.runtime.backup.file;

import org.jspecify.annotations.NullMarked;

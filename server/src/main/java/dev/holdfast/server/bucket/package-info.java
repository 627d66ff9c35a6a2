/** Where a continuous backup's files lie: in a folder, or in S3. */
@NullMarked
package dev.holdfast.server.bucket;

import org.jspecify.annotations.NullMarked;

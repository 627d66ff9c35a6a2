package dev.holdfast.runtime.backup.upload;

import dev.holdfast.runtime.backup.file.Bucket;
import dev.holdfast.runtime.backup.file.Compression;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Where a node's continuous backup goes, and what it needs of the world to get there.
 *
 * @param threads runs what may block. It is given up to four tasks at a time.
 * @param readers runs the reads for which those tasks wait
 * @param toPuts turns the rows of a store's export into encoded puts, on any thread
 * @param schemas gives the encoded history of the cluster's jars, on the loop
 */
public record Site(
    String cluster,
    Bucket bucket,
    TimeNote note,
    Compression compression,
    Executor threads,
    Executor readers,
    UnaryOperator<byte[]> toPuts,
    Supplier<byte[]> schemas,
    BackupSettings settings) {}

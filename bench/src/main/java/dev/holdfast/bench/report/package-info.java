/** What the person who ran the benchmark gets to read. */
package dev.holdfast.bench.report;

/** What a run writes down: times for the report, and facts for the audit. */
package dev.holdfast.bench.record;

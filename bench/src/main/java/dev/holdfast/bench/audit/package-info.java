/** The check after a run: every fact, from every process, against each show's listed history. */
package dev.holdfast.bench.audit;

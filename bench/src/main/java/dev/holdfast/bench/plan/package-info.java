/** What a run will send: a pure function of the flags, and so the same in every process. */
package dev.holdfast.bench.plan;

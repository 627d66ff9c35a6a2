package dev.holdfast.bench.audit;

import dev.holdfast.bench.record.Check;
import dev.holdfast.bench.record.Findings;

/** Takes what an audit finds wrong with one object. Any thread may use it. */
record Complaints(Findings findings, String object) {
  /** Counts, for the report, something that would be wrong but for its cause. */
  void excuse(String kind) {
    synchronized (findings) {
      findings.count(kind, 1);
    }
  }

  void accept(Check check, String what) {
    synchronized (findings) {
      findings.wrong(check, object + ": " + what);
    }
  }
}

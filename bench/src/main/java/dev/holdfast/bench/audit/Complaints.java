package dev.holdfast.bench.audit;

import dev.holdfast.bench.record.Check;
import dev.holdfast.bench.record.Findings;
import java.util.function.Consumer;

/** Takes what an audit finds wrong with one object. Any thread may use it. */
record Complaints(Findings findings, String object) implements Consumer<String> {
  @Override
  public void accept(String what) {
    synchronized (findings) {
      findings.wrong(object + ": " + what);
    }
  }

  void accept(Check check, String what) {
    synchronized (findings) {
      findings.wrong(check, object + ": " + what);
    }
  }
}

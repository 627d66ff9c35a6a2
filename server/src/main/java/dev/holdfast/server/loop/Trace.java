package dev.holdfast.server.loop;

import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;

/** Logs long bursts, naps, syncs and runs, with their stacks. For trials only. */
public final class Trace {
  public static final String TO = System.getenv("TRACE");
  private static final Queue<String> LINES = new ConcurrentLinkedQueue<>();
  private static final CopyOnWriteArrayList<Span> SPANS = new CopyOnWriteArrayList<>();

  public static final class Span {
    final String kind;
    volatile Thread thread;
    volatile long since;

    public Span(String kind, boolean sampled) {
      this.kind = kind;
      if (sampled) SPANS.add(this);
    }

    public void begin(long now) {
      thread = Thread.currentThread();
      since = now;
    }

    public void end() {
      long began = since;
      since = 0;
      if (began != 0) note(kind, began, System.nanoTime() - began, "");
    }
  }

  public static void note(String kind, long at, long nanos, String more) {
    if (TO != null && nanos > 1_000_000) LINES.add(kind + " " + at + " " + nanos + " " + more);
  }

  static {
    if (TO != null) {
      Thread.ofPlatform().daemon().name("trace").start(() -> {
        try (var out = new PrintWriter(TO + ProcessHandle.current().pid())) {
          for (int i = 0; ; i++) {
            Thread.sleep(1);
            for (Span span : SPANS) {
              long since = span.since;
              long age = System.nanoTime() - since;
              if (since != 0 && age > 1_500_000) {
                var stack = span.thread.getStackTrace();
                var text = new StringBuilder();
                for (int k = stack.length - 1; k >= 0; k--) {
                  String c = stack[k].getClassName();
                  text.append(';').append(c.substring(c.lastIndexOf('.') + 1)).append('.').append(stack[k].getMethodName());
                }
                if (span.since == since) note("stack", since, age, "[" + span.kind + " tid" + text);
              }
            }
            if (i % 500 == 0) {
              for (String line; (line = LINES.poll()) != null; ) out.println(line);
              out.flush();
            }
          }
        } catch (Exception e) {
          throw new IllegalStateException(e);
        }
      });
    }
  }
}

package dev.holdfast.cli;

import dev.holdfast.host.log.Logs;
import dev.holdfast.server.process.HeapBudget;
import dev.holdfast.server.process.NameCache;
import java.io.ObjectInputFilter;

/** The entry point of a node, of a member of the coordinator, and of a local cluster. */
public final class Main {
  private Main() {}

  public static void main(String[] args) {
    NameCache.shorten();
    // Nothing here uses Java's deserialization. This keeps libraries and applications from it too.
    if (ObjectInputFilter.Config.getSerialFilter() == null) {
      ObjectInputFilter.Config.setSerialFilter(ObjectInputFilter.Config.createFilter("!*"));
    }
    // Netty's search for leaked buffers takes stack traces, which was 1.5% of a busy loop's time.
    System.getProperties().putIfAbsent("io.netty.leakDetection.level", "disabled");
    HeapBudget.ofThisProcess().limitDirectMemory();
    int status = Commands.commandLine().execute(args);
    Logs.finish();
    System.exit(status);
  }
}

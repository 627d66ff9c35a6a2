package dev.holdfast.server.process;

import java.lang.management.ManagementFactory;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The C library's heap, which keeps what the compiler and RocksDB have freed. */
public final class NativeHeap {
  private static final Logger log = LoggerFactory.getLogger(NativeHeap.class);

  private NativeHeap() {}

  /**
   * Gives that back to the system. It can hold up threads that allocate for tens of milliseconds.
   */
  public static void trim() {
    try {
      var commands = new ObjectName("com.sun.management:type=DiagnosticCommand");
      Object result =
          ManagementFactory.getPlatformMBeanServer()
              .invoke(commands, "systemTrimNativeHeap", null, null);
      log.debug("{}", result);
    } catch (JMException unsupported) {
      log.debug("Cannot trim the native heap", unsupported);
    }
  }
}

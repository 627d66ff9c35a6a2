package dev.holdfast.runtime.app;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the entry node knows of a request beyond its target and body. Few routes ask for it. */
public interface RequestHead {
  /** That of a request which is made within the process. */
  RequestHead LOCAL =
      new RequestHead() {
        @Override
        public List<String> headerLines(String name) {
          return List.of();
        }

        @Override
        public String clientAddress() {
          return "127.0.0.1";
        }
      };

  /** Returns the value of each header of this name. */
  List<String> headerLines(String name);

  /**
   * Returns a header as all of an application reads it: its lines joined, or null if it has none.
   */
  default @Nullable String joinedHeader(String name) {
    List<String> lines = headerLines(name);
    return lines.isEmpty()
        ? null
        : String.join(name.equalsIgnoreCase("cookie") ? "; " : ", ", lines);
  }

  /** Returns the IP address at the other end of the connection. */
  String clientAddress();
}

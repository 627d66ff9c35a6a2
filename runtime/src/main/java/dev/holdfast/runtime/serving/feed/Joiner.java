package dev.holdfast.runtime.serving.feed;

import dev.holdfast.runtime.port.Response;

/** Someone who asks to watch. Exactly one of these methods is called, once, on the loop. */
public interface Joiner {
  /** The joiner may watch, and must close {@code watch} in the end. */
  void admitted(Watch watch);

  /** There is nothing to watch (404), or the owner cannot be asked now (429, 503). */
  void refused(Response response);
}

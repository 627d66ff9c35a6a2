package dev.holdfast.host.log;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.spi.ILoggingEvent;

/**
 * The log's queue, which handlers share with the loops. A stack that overflowed while it took the
 * queue's lock would leave that held, and stop each thread that logs. So a stack that is nearly
 * full is made to overflow first. {@code logback.xml} installs it.
 */
public final class QueuedAppender extends AsyncAppender {
  /** Even compiled, these take several times the stack that the queue and its lock do. */
  private static final int SPARE_FRAMES = 1000;

  @Override
  protected void append(ILoggingEvent event) {
    descend(SPARE_FRAMES);
    super.append(event);
  }

  private static void descend(int frames) {
    if (frames > 0) {
      descend(frames - 1);
    }
  }
}

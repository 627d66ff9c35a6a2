package dev.holdfast.client;

import java.net.http.HttpClient;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.concurrent.ThreadFactory;

/** What the client takes from Java 21 where it runs on that, and what it does on 17 instead. */
final class NewerJava {
  private static final boolean IS_THERE = Runtime.version().feature() >= 21;

  private static final ThreadFactory THREADS = IS_THERE ? virtualThreads() : Thread::new;

  private static final List<Class<?>> SEQUENCED =
      IS_THERE
          ? List.of(type("java.util.SequencedCollection"), type("java.util.SequencedMap"))
          : List.of(
              List.class,
              Deque.class,
              LinkedHashSet.class,
              SortedSet.class,
              LinkedHashMap.class,
              SortedMap.class);

  private NewerJava() {}

  /** Returns a daemon thread that has not started. It is virtual if it can be. */
  static Thread thread(String name, Runnable task) {
    Thread thread = THREADS.newThread(task);
    thread.setName(name);
    thread.setDaemon(true);
    return thread;
  }

  /** Whether a collection or a map has an order that its type promises. */
  static boolean isSequenced(Object value) {
    return SEQUENCED.stream().anyMatch(it -> it.isInstance(value))
        || value.getClass().getNestHost()
            == LinkedHashMap.class; // Its views have no such type on 17.
  }

  /** On 17, idle connections close only once the client has been collected. */
  static void shutDown(HttpClient http) {
    if (IS_THERE) {
      try {
        HttpClient.class.getMethod("shutdownNow").invoke(http);
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("Java 21 has HttpClient.shutdownNow", e);
      }
    }
  }

  private static ThreadFactory virtualThreads() {
    try {
      Object builder = Thread.class.getMethod("ofVirtual").invoke(null);
      return (ThreadFactory) type("java.lang.Thread$Builder").getMethod("factory").invoke(builder);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Java 21 has virtual threads", e);
    }
  }

  private static Class<?> type(String name) {
    try {
      return Class.forName(name);
    } catch (ClassNotFoundException e) {
      throw new LinkageError("Java 21 has " + name, e);
    }
  }
}

package dev.holdfast.server.http;

/** Answers the requests of one HTTP thread, on that thread. */
@FunctionalInterface
public interface Service {
  /** Must not block, and must see to it that the exchange is answered or upgraded in the end. */
  void serve(Exchange exchange);
}

package dev.holdfast.runtime.request;

/** A client's request that has been made ready for the node's loop. Call its methods there. */
public interface Submission {
  /** Sends the request on its way. Call it once. */
  void start();

  /** Says that the client has gone. The request may be dropped, but is answered all the same. */
  default void cancel() {}
}

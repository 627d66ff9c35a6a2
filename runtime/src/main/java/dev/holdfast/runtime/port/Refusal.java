package dev.holdfast.runtime.port;

import java.util.Locale;

/** Why a request was answered with 429 and not run. Nodes send these by position. */
public enum Refusal {
  OBJECT_OVERLOADED("Its object gets more requests than it can handle."),
  THROTTLED("Its object's owner has been refusing requests, so this node sends it fewer."),
  OBJECT_STUCK("Its object has been in one turn for over a second."),
  HANDLER_BUSY("Its handler already has as many of the owner's threads as it may."),
  OUTBOX_FULL("Too many calls or messages of its object are still waiting to be delivered."),
  LOG_FULL("Too much of its shard's log is still waiting for a replica or a disk."),
  LINK_FULL("The link from its object's owner to this node is full."),
  OWNER_FULL("Its object's owner has no memory left for it."),
  NODE_FULL("This node has no memory left for it."),
  TOO_MANY_CONNECTIONS("This node has as many connections as it can take."),
  TOO_MANY_WATCHERS("This node has as many watchers or views as it can take."),
  AUTHENTICATOR_BUSY("The application's authenticator is not keeping up."),
  CANCELLED("Its client closed the connection while it waited.");

  private final String explanation;

  Refusal(String explanation) {
    this.explanation = explanation;
  }

  /** Returns the name that answers and metrics give it. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns a sentence for the client. */
  public String explanation() {
    return explanation;
  }
}

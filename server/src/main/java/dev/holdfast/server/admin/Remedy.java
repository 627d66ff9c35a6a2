package dev.holdfast.server.admin;

import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.shard.ShardEngine;

/** What an operator can do about an object that is in trouble. Sent by position. */
enum Remedy {
  /** Lets the object run if it was stopped, and tries its parked events again. */
  RETRY,

  /** Stops the object until the next {@link #RETRY}. */
  SUSPEND;

  /** Call it on the owner's loop. */
  void apply(ShardEngine shard, ObjectAddress object) {
    switch (this) {
      case RETRY -> shard.objects().quarantine().resume(object);
      case SUSPEND -> shard.objects().quarantine().suspend(object);
    }
  }
}

package dev.holdfast.simulator.world;

import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.app.Loads;
import java.util.Optional;

/** One process's application, which a deploy may replace at any moment, even within a turn. */
final class SwitchableJar implements Loads {
  private AppDefinition serving;

  SwitchableJar(AppDefinition first) {
    serving = first;
  }

  /** Returns the application as its node sees it. It must have no authenticator. */
  AppDefinition forNode() {
    return serving.withReloads(this, _ -> Optional.empty()).following(this::newest);
  }

  void switchTo(AppDefinition load) {
    serving = load;
  }

  @Override
  public AppDefinition newest() {
    return serving;
  }
}

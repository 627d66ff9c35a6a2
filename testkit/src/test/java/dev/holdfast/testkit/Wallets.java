package dev.holdfast.testkit;

import dev.holdfast.api.Application;
import dev.holdfast.api.Definition;

/** The present version of an application of which {@link UpgradingTest} builds earlier ones. */
public final class Wallets implements Application {
  public record Money(String currency, long cents) {}

  @Override
  public void define(Definition app) {
    app.type("wallet", self -> self.cell("money", Money.class));
  }
}

package dev.holdfast.transfers;

import dev.holdfast.api.Application;
import dev.holdfast.api.Definition;
import dev.holdfast.api.Destination;
import java.net.URI;

/** Accounts that send each other money, with no transaction across them. */
public final class Bank implements Application {
  @Override
  public void define(Definition app) {
    URI receipts = URI.create(app.setting("receipts").orElse("http://127.0.0.1:9000"));
    app.destination(Destination.at("receipts", receipts));

    app.type("account", Account::new)
        .put("/accounts/{id}", Account.Balance.class, Account::open)
        .get("/accounts/{id}", Account::balance)
        .post("/accounts/{id}/transfers", Account.Order.class, Account::send)
        .get("/accounts/{id}/transfers/{number}", Account::transfer);
  }
}

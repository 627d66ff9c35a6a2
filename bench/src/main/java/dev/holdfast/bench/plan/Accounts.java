package dev.holdfast.bench.plan;

import java.util.SplittableRandom;

/**
 * Which account a buyer of the hot show names. It follows from the buyer's id, so the audit knows
 * every account's tickets from the shows' listings alone. Accounts are numbered from 1.
 */
public final class Accounts {
  /** The account of a buyer who names none. */
  public static final int NONE = 0;

  private final Mix.Customers customers;
  private final Zipf popularity;

  public Accounts(Mix.Customers customers) {
    this.customers = customers;
    this.popularity = new Zipf(customers.accounts(), customers.zipf());
  }

  public int count() {
    return customers.accounts();
  }

  public int of(long buyer) {
    double draw = (Hashes.mix(buyer) >>> 11) * 0x1p-53;
    return draw < customers.share() ? popularity.rankAt(draw / customers.share()) : NONE;
  }

  /** Those who buy the most also look the most. */
  public int drawReader(SplittableRandom random) {
    return popularity.draw(random);
  }
}

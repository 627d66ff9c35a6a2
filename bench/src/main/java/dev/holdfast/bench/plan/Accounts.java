package dev.holdfast.bench.plan;

import java.util.SplittableRandom;

/**
 * Which account a buyer names. It follows from the buyer's id and show, so the audit knows every
 * account's tickets from the shows' listings alone. Accounts are numbered from 1.
 */
public final class Accounts {
  /** The account of a buyer who names none. */
  public static final int NONE = 0;

  /** The other shows' buyers are spread over their accounts as a default sale's are. */
  private static final double OTHERS_ZIPF = 0.7;

  private final Mix.Customers customers;
  private final Zipf popularity;
  private final int before;
  private final int workers;

  /** The accounts of the hot show's buyers. */
  public Accounts(Mix.Customers customers) {
    this(customers, 0, 1);
  }

  private Accounts(Mix.Customers customers, int before, int workers) {
    this.customers = customers;
    this.popularity = new Zipf(customers.accounts(), customers.zipf());
    this.before = before;
    this.workers = workers;
  }

  /**
   * The accounts of the other shows' buyers, about one for each show, numbered after these. Each
   * buys only from shows that one worker checks, so that worker knows all of its tickets.
   */
  Accounts followedByOthers(Plan plan) {
    int each = Math.ceilDiv(plan.others().shows(), plan.workers());
    var theirs = new Mix.Customers(plan.others().withAccount(), each, OTHERS_ZIPF);
    return new Accounts(theirs, last(), plan.workers());
  }

  /** The highest number among these accounts. */
  public int last() {
    return before + customers.accounts() * workers;
  }

  public int of(int show, long buyer) {
    double draw = (Hashes.mix(buyer) >>> 11) * 0x1p-53;
    if (draw >= customers.share() || Phase.lacks('t') || Buyer.isPreloaded(buyer)) return NONE;
    int rank = popularity.rankAt(draw / customers.share());
    return before + 1 + (rank - 1) * workers + Math.floorMod(show, workers);
  }

  /** Those who buy the most also look the most. */
  public int drawReader(SplittableRandom random) {
    return popularity.draw(random);
  }
}

package dev.holdfast.bench.plan;

/**
 * The tables that follow from a plan. They are costly to make, so a process's threads share them.
 */
public record Venue(
    Plan plan, Seating seating, Dates dates, Accounts accounts, Accounts otherAccounts) {
  private static final Mix.Customers NO_CUSTOMERS = new Mix.Customers(0, 0, 0);

  public static Venue of(Plan plan) {
    var mix = plan.hot().mix();
    var accounts = new Accounts(mix == null ? NO_CUSTOMERS : mix.customers());
    return new Venue(
        plan, new Seating(plan), new Dates(plan), accounts, accounts.followedByOthers(plan));
  }

  /** One more than the highest number among the objects that a traffic speaks to. */
  public int objects(Traffic traffic) {
    return switch (traffic) {
      case HOT, OFFICE, CROWD -> dates.count();
      case OTHERS -> plan.others().shows() + 1;
      case ACCOUNTS -> accounts.last() + 1;
    };
  }
}

package dev.holdfast.larkfield;

import dev.holdfast.api.Rehearsal;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** An on-sale in miniature, which each node plays to itself before it meets real buyers. */
final class OpeningNight implements Rehearsal {
  private static final int[] BUSY_SIZES = {1_000_000, 4_000_000};
  private static final int[] QUIET_SIZES = {100, 2_000, 50_000};
  private static final int REQUESTS_PER_VISIT = 100;
  private static final int QUIET_SHOWS = 3_000;
  private static final int ACCOUNTS = 500_000;
  private static final int PARTY_MAX = 16;
  private static final int PAGE_MAX = 1_000;
  private static final String HOLD_FIELD = "\"hold\":\"";

  @Override
  public void visit(Client client) {
    if (client.random().nextInt(8) > 0) {
      visitShow(client, client.busyId(), BUSY_SIZES, REQUESTS_PER_VISIT);
      return;
    }
    for (int i = 0; i < REQUESTS_PER_VISIT / 4; i++) {
      visitShow(client, "quiet-" + skewed(client.random(), QUIET_SHOWS), QUIET_SIZES, 3);
    }
  }

  @Override
  public String answer(String destination, String path, String body) {
    if (path.endsWith("/refunds")) {
      return "{\"status\":\"refunded\"}";
    }
    return body.hashCode() % 8 == 0 ? "{\"status\":\"declined\"}" : "{\"status\":\"approved\"}";
  }

  private static void visitShow(Client client, String id, int[] sizes, int requests) {
    RandomGenerator random = client.random();
    String show = "/shows/" + id;
    int seats = sizes[Math.floorMod(id.hashCode(), sizes.length)];
    // Short enough that some holds expire before they are paid for.
    int holdMillis = seats < BUSY_SIZES[0] ? 110 : 450;
    client.send("PUT", show, "{\"seats\":" + seats + ",\"holdMillis\":" + holdMillis + "}");
    if (random.nextInt(10 * REQUESTS_PER_VISIT) < requests) {
      client.watch(show + "/watch");
    }
    var holds = new ArrayList<String>();
    for (int i = 0; i < requests; i++) {
      int choice = random.nextInt(100);
      if (choice < 83 || holds.isEmpty()) {
        hold(client, show, seats, holds);
      } else if (choice < 86) {
        client.send("GET", show + "/seats/" + skewed(random, seats), "");
      } else if (choice < 89) {
        client.send("GET", show, "");
      } else if (choice < 93) {
        client.send("GET", "/accounts/" + account(random), "");
      } else if (choice < 94) {
        int limit = 1 + skewed(random, PAGE_MAX);
        client.send("GET", show + "/holds?after=" + skewed(random, 10_000) + "&limit=" + limit, "");
      } else {
        String hold = holds.get(random.nextInt(holds.size()));
        client.send(choice < 97 ? "GET" : "DELETE", show + "/holds/" + hold, "");
      }
    }
  }

  private static void hold(Client client, String show, int seats, List<String> holds) {
    RandomGenerator random = client.random();
    int count = 1 + skewed(random, 1 + skewed(random, PARTY_MAX));
    int first = skewed(random, seats - count);
    var body = new StringBuilder("{\"buyer\":\"buyer-" + random.nextLong() + "\",\"seats\":[");
    for (int i = 0; i < count; i++) {
      body.append(i == 0 ? "" : ",").append(first + i);
    }
    body.append(random.nextBoolean() ? "],\"account\":\"" + account(random) + "\"}" : "]}");
    Response response = client.send("POST", show + "/holds", body.toString());
    if (response.status() == 201) {
      int start = response.body().indexOf(HOLD_FIELD) + HOLD_FIELD.length();
      holds.add(response.body().substring(start, response.body().indexOf('"', start)));
    }
  }

  /** A few accounts have many tickets, and most have none yet. */
  private static String account(RandomGenerator random) {
    return "account-" + skewed(random, 1 + skewed(random, ACCOUNTS));
  }

  /** Low numbers are the most common. For seats, this means that some buyers are refused. */
  private static int skewed(RandomGenerator random, int bound) {
    return (int) (Math.pow(random.nextDouble(), 3) * bound);
  }
}

package dev.holdfast.larkfield;

import dev.holdfast.api.Rehearsal;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** An on-sale in miniature, which each node plays to itself before it meets real buyers. */
final class OpeningNight implements Rehearsal {
  private static final int[] SIZES = {2_000, 50_000, 1_000_000};
  private static final int REQUESTS_PER_VISIT = 100;
  private static final String HOLD_FIELD = "\"hold\":\"";

  @Override
  public void visit(Client client) {
    RandomGenerator random = client.random();
    String id = random.nextInt(8) == 0 ? "quiet-" + random.nextInt(100) : client.busyId();
    String show = "/shows/" + id;
    int seats = SIZES[Math.floorMod(id.hashCode(), SIZES.length)];
    // Short enough that some holds expire before they are paid for.
    int holdMillis = seats == SIZES[0] ? 100 : 120_000;
    client.send("PUT", show, "{\"seats\":" + seats + ",\"holdMillis\":" + holdMillis + "}");
    if (random.nextInt(4) == 0) {
      client.watch(show + "/watch");
    }
    var holds = new ArrayList<String>();
    for (int i = 0; i < REQUESTS_PER_VISIT; i++) {
      int choice = random.nextInt(100);
      if (choice < 70 || holds.isEmpty()) {
        hold(client, show, seats, holds);
      } else if (choice < 80) {
        client.send("GET", show + "/seats/" + wantedSeat(random, seats), "");
      } else if (choice < 88) {
        client.send("GET", show, "");
      } else {
        String hold = holds.get(random.nextInt(holds.size()));
        client.send(choice < 94 ? "GET" : "DELETE", show + "/holds/" + hold, "");
      }
    }
  }

  @Override
  public String answer(String destination, String path, String body) {
    if (path.endsWith("/refunds")) {
      return "{\"status\":\"refunded\"}";
    }
    return body.hashCode() % 8 == 0 ? "{\"status\":\"declined\"}" : "{\"status\":\"approved\"}";
  }

  private static void hold(Client client, String show, int seats, List<String> holds) {
    RandomGenerator random = client.random();
    int count = random.nextBoolean() ? 1 : random.nextInt(2, 9);
    int first = wantedSeat(random, seats - count);
    var body = new StringBuilder("{\"buyer\":\"buyer-" + random.nextLong() + "\",\"seats\":[");
    for (int i = 0; i < count; i++) {
      body.append(i == 0 ? "" : ",").append(first + i);
    }
    body.append(random.nextInt(16) == 0 ? "],\"account\":\"a" + first % 50 + "\"}" : "]}");
    Response response = client.send("POST", show + "/holds", body.toString());
    if (response.status() == 201) {
      int start = response.body().indexOf(HOLD_FIELD) + HOLD_FIELD.length();
      holds.add(response.body().substring(start, response.body().indexOf('"', start)));
    }
  }

  /** The front is in demand, so that some buyers are refused. */
  private static int wantedSeat(RandomGenerator random, int bound) {
    return (int) (Math.pow(random.nextDouble(), 3) * bound);
  }
}

package dev.holdfast.larkfield;

import dev.holdfast.api.Application;
import dev.holdfast.api.Definition;
import java.util.List;

/** Larkfield Seats: every show is an object, and so is every account. */
public final class Larkfield implements Application {
  private static final String PAGE = "/dev/holdfast/larkfield/page/";
  private static final List<String> PAGE_FILES =
      List.of(
          "style.css",
          "main.js",
          "camera.js",
          "holdfast.js",
          "orders.js",
          "painter.js",
          "seat-feed.js",
          "venue.js");

  @Override
  public void define(Definition app) {
    Payments.Provider provider = Payments.provider(app);

    app.type("show", self -> new Show(self, provider))
        .put("/shows/{show}", Requests.NewShow.class, Show::create)
        .get("/shows/{show}", Show::summary)
        .fromView(Availability.FEED, Availability::summary)
        .post("/shows/{show}/holds", Requests.NewHold.class, Show::hold)
        .get("/shows/{show}/holds", Show::listHolds)
        .get("/shows/{show}/holds/{hold}", Show::readHold)
        .delete("/shows/{show}/holds/{hold}", Show::release)
        .get("/shows/{show}/seats/{seat}", Show::readSeat)
        .fromView(Availability.FEED, Availability::seat)
        .watch("/shows/{show}/watch", SeatFeed.FEED);

    app.type("account", Account::new).get("/accounts/{account}", Account::tickets);

    app.asset("/", PAGE + "index.html");
    PAGE_FILES.forEach(file -> app.asset("/page/" + file, PAGE + file));

    app.rehearsal(new OpeningNight());
  }
}

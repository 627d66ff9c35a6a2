// Joins the feed, the buyer's orders and the map to the page.

import { Camera } from "./camera.js";
import { Holdfast } from "./holdfast.js";
import { Orders } from "./orders.js";
import { DETAIL_SCALE, Painter } from "./painter.js";
import { FREE, STATE_NAMES, SeatFeed } from "./seat-feed.js";
import { Venue, nameOf } from "./venue.js";

const ORDER_TEXTS = {
  holding: "Holding…",
  // Only the show says when a hold has expired: one whose charge is in doubt stays held past its time.
  held: "Held, waiting for payment…",
  paid: "Paid. It’s yours.",
  releasing: "Releasing…",
  released: "Released",
  declined: "Card declined",
  expired: "Hold expired",
  taken: "Someone was quicker",
  unknown: "No answer yet. Reload to ask again.",
  unanswered: "No answer came. Your card may have been charged.",
  lost: "This seat is not yours after all. Your card may have been charged.",
  failed: "Something went wrong",
};

/** @type {(id: string) => any} Only index.html knows what kind of element each is. */
const element = (id) => document.getElementById(id);
const numbers = new Intl.NumberFormat("en");

const show = new URLSearchParams(location.search).get("show") || "demo";
const showPath = `/shows/${encodeURIComponent(show)}`;
element("show").textContent = show;
document.title = `${show} · Larkfield Seats`;

const holdfast = new Holdfast({ patienceMillis: 30 * 60_000 });
const venue = new Venue(await seatCount());
const feed = new SeatFeed(venue.seats);
const orders = new Orders(holdfast, showPath);
const [map, overview] = [element("map"), element("overview")];
const camera = new Camera(map, venue);
const painter = new Painter({ map, overview, venue, camera, feed, orders });
let frameIsDue = false;

feed.onSeat = (seat) => {
  painter.updateSeat(seat);
  if (orders.openBySeat.has(seat)) orders.refresh(orders.openBySeat.get(seat));
};
feed.onMessage = (isWhole) => {
  if (isWhole) {
    painter.updateAll();
    orders.openBySeat.forEach((order) => orders.refresh(order));
    showConnection("live", "Live");
  }
  redraw();
};
holdfast.watch(`${showPath}/watch`, {
  onMessage: (bytes) => feed.apply(bytes),
  onDisconnect: () => showConnection("reconnecting", "Reconnecting"),
});

orders.onChange = showOrders;
showOrders();

camera.onMove = redraw;
camera.onPoint = (point) => pointAt(point && camera.scale >= DETAIL_SCALE ? venue.seatAt(point) : -1);
camera.onClick = (point) => {
  if (camera.scale < DETAIL_SCALE) return camera.lookAt(point, 2 * DETAIL_SCALE);
  const seat = venue.seatAt(point);
  if (feed.states[seat] === FREE) orders.buy(seat);
};
overview.onpointerdown = overview.onpointermove = (event) => {
  if (event.buttons) camera.lookAt(painter.pointOnOverview(event));
};
element("zoom-in").onclick = () => camera.zoom(1.5);
element("zoom-out").onclick = () => camera.zoom(1 / 1.5);
element("zoom-all").onclick = () => camera.showAll();
element("seat").oninput = ({ target }) => {
  const range = `The seats are ${nameOf(0)} to ${nameOf(venue.seats - 1)}.`;
  target.setCustomValidity(venue.seatNamed(target.value) < 0 ? range : "");
};
element("finder").onsubmit = (event) => {
  event.preventDefault();
  const seat = venue.seatNamed(element("seat").value);
  if (seat < 0) return;
  const { x, y } = venue.place(seat);
  camera.lookAt({ x: x + 0.5, y: y + 0.5 }, Math.max(camera.scale, 2 * DETAIL_SCALE));
  pointAt(seat);
  if (event.submitter === element("buy")) orders.buy(seat);
};
new ResizeObserver(redraw).observe(map);

/** Waits until the show exists. */
async function seatCount() {
  for (;;) {
    try {
      const { seats } = await holdfast.get(showPath);
      element("notice").hidden = true;
      return seats;
    } catch (error) {
      element("notice").hidden = false;
      element("notice").textContent = error.status === 404 ? `“${show}” is not on sale yet.` : error.message;
      await new Promise((resolve) => setTimeout(resolve, 500 + 2000 * Math.random()));
    }
  }
}

function pointAt(seat) {
  painter.pointed = seat;
  redraw();
}

/** However many messages arrive, the page is drawn at most once a frame. */
function redraw() {
  if (frameIsDue) return;
  frameIsDue = true;
  requestAnimationFrame(() => {
    frameIsDue = false;
    painter.paint();
    showFigures();
  });
}

function showFigures() {
  STATE_NAMES.forEach((name, state) => (element(name).textContent = numbers.format(feed.counts[state])));
  element("version").textContent = numbers.format(feed.version);
  const seat = painter.pointed;
  element("pointed").hidden = seat < 0;
  if (seat >= 0) element("pointed").textContent = `${nameOf(seat)} is ${STATE_NAMES[feed.states[seat]]}`;
  map.style.cursor = feed.states[seat] === FREE ? "pointer" : "grab";
}

function showConnection(state, text) {
  if (element("connection").dataset.state === state) return;
  element("connection").dataset.state = state;
  element("connection").textContent = text;
  element("stale").hidden = state === "live";
}

function showOrders() {
  const items = orders.all.map((order) => {
    const item = element("order").content.firstElementChild.cloneNode(true);
    const [name, text, release] = item.children;
    item.dataset.state = order.state;
    name.textContent = nameOf(order.seat);
    text.textContent = ORDER_TEXTS[order.state];
    release.hidden = order.state !== "held" && order.state !== "paid";
    release.onclick = () => orders.release(order);
    return item;
  });
  element("orders").replaceChildren(...items);
  redraw();
}

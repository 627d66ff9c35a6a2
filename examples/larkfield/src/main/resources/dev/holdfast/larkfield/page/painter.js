// Draws the map and the overview. A change costs one pixel of a bitmap, and a frame costs only what
// is in view, so neither the show's size nor its rate of changes can make the page stutter.

import { FREE, HELD, SOLD, STATE_NAMES } from "./seat-feed.js";
import { LETTERS, nameOf } from "./venue.js";

/** From this many pixels to a seat, seats are drawn one by one, and can be clicked. */
export const DETAIL_SCALE = 12;

const style = getComputedStyle(document.documentElement);
const colour = (name) => style.getPropertyValue(`--${name}`).trim();
const font = (pixels) => `600 ${pixels}px ${getComputedStyle(document.body).fontFamily}`;

export class Painter {
  /** The seat to outline, or -1. */
  pointed = -1;

  #bitmap;
  #image;
  #pixels;
  #inks = STATE_NAMES.map((name) => pixelOf(colour(name)));
  #bitmapIsStale = true;

  constructor({ map, overview, venue, camera, feed, orders }) {
    this.map = map;
    this.overview = overview;
    this.venue = venue;
    this.camera = camera;
    this.feed = feed;
    this.orders = orders;
    this.#bitmap = new OffscreenCanvas(venue.width, venue.height);
    this.#image = new ImageData(venue.width, venue.height);
    this.#pixels = new Uint32Array(this.#image.data.buffer);
  }

  updateSeat(seat) {
    const { x, y } = this.venue.place(seat);
    this.#pixels[y * this.venue.width + x] = this.#inks[this.feed.states[seat]];
    this.#bitmapIsStale = true;
  }

  updateAll() {
    for (let seat = 0; seat < this.venue.seats; seat++) this.updateSeat(seat);
  }

  /** The point of the venue that a pointer event on the overview means. */
  pointOnOverview({ offsetX, offsetY }) {
    const { scale, left, top } = this.#overviewFit();
    return { x: left + offsetX / scale, y: top + offsetY / scale };
  }

  paint() {
    if (this.#bitmapIsStale) this.#bitmap.getContext("2d").putImageData(this.#image, 0, 0);
    this.#bitmapIsStale = false;
    this.#paintMap();
    this.#paintOverview();
  }

  #paintMap() {
    const { scale, bounds } = this.camera;
    const pen = new Pen(this.map, scale, bounds);
    if (scale < DETAIL_SCALE) {
      pen.bitmap(this.#bitmap);
    } else {
      for (const block of this.venue.blocksIn(bounds)) this.#paintBlock(pen, block, bounds);
    }
    const { stage } = this.venue;
    pen.box(stage, 1.5, colour("line"));
    if (scale > 3) {
      pen.font(1);
      pen.text("S T A G E", stage.x + stage.width / 2, stage.y + stage.height / 2, colour("quiet"));
    }
    this.#paintOrders(pen);
    if (this.pointed >= 0) pen.outline(seatBox(this.venue.place(this.pointed), -0.1), 0.35);
  }

  #paintBlock(pen, { x, y, first, count }, { left, top, right, bottom }) {
    const sprites = [FREE, HELD, SOLD].map((state) => pen.sprite(colour(STATE_NAMES[state])));
    const quiet = colour("quiet");
    pen.font(0.46);
    for (let offset = 0; offset < count; offset++) {
      const [letter, row] = [offset % LETTERS.length, Math.floor(offset / LETTERS.length)];
      if (y + row + 1 < top || y + row - 1 > bottom) continue;
      if (row === 0) pen.text(LETTERS[letter], x + letter + 0.5, y - 0.55, quiet);
      if (letter === 0) {
        pen.text((first + offset) / LETTERS.length + 1, x - 0.3, y + row + 0.5, quiet, "right");
      }
      if (x + letter + 1 < left || x + letter > right) continue;
      pen.stamp(sprites[this.feed.states[first + offset]], x + letter, y + row);
    }
  }

  #paintOrders(pen) {
    pen.font(0.36);
    for (const [seat, { state }] of this.orders.openBySeat) {
      const place = this.venue.place(seat);
      // From afar a seat is a speck, and one's own should still be found.
      const box = seatBox(place, Math.min(0, 0.5 - 5 / pen.scale));
      pen.box(box, 0.28, colour({ paid: "mine", held: "held" }[state] ?? "quiet"));
      pen.outline(box, 0.28);
      if (pen.scale >= 20) {
        const name = nameOf(seat);
        const label = name.length <= 3 ? name : name.at(-1);
        pen.text(label, place.x + 0.5, place.y + 0.5, colour("floor"));
      }
    }
  }

  #paintOverview() {
    const fit = this.#overviewFit();
    const pen = new Pen(this.overview, fit.scale, fit);
    pen.bitmap(this.#bitmap);
    pen.box(this.venue.stage, 1.5, colour("quiet"));
    const { left, top, right, bottom } = this.camera.bounds;
    const [x, y] = [Math.max(left, 0), Math.max(top, 0)];
    const width = Math.min(right, this.venue.width) - x;
    const height = Math.min(bottom, this.venue.height) - y;
    pen.outline({ x, y, width, height }, 3 / fit.scale);
  }

  #overviewFit() {
    const { clientWidth, clientHeight } = this.overview;
    const { width, height } = this.venue;
    const scale = Math.min((clientWidth - 12) / width, (clientHeight - 12) / height);
    return { scale, left: (width - clientWidth / scale) / 2, top: (height - clientHeight / scale) / 2 };
  }
}

/** Clears a canvas, and draws on it in the venue's units. */
class Pen {
  #context;
  #unit;
  #sprites = new Map();

  constructor(canvas, scale, { left, top }) {
    const width = Math.round(canvas.clientWidth * devicePixelRatio);
    const height = Math.round(canvas.clientHeight * devicePixelRatio);
    if (canvas.width !== width || canvas.height !== height) Object.assign(canvas, { width, height });
    this.scale = scale;
    this.#unit = scale * devicePixelRatio;
    this.#context = canvas.getContext("2d");
    this.#context.reset();
    this.#context.translate(Math.round(-left * this.#unit), Math.round(-top * this.#unit));
    this.#context.textBaseline = "middle";
  }

  bitmap(image) {
    this.#context.imageSmoothingEnabled = this.#unit < 2;
    this.#context.drawImage(image, 0, 0, image.width * this.#unit, image.height * this.#unit);
  }

  /** A seat, drawn once: copying it is much quicker than drawing it thousands of times. */
  sprite(fill) {
    if (!this.#sprites.has(fill)) {
      const unit = this.#unit;
      const sprite = new OffscreenCanvas(Math.ceil(unit), Math.ceil(unit));
      const context = sprite.getContext("2d");
      const corners = [0.14, 0.14, 0.3, 0.3].map((radius) => radius * unit);
      context.fillStyle = fill;
      context.roundRect(0.11 * unit, 0.11 * unit, 0.78 * unit, 0.78 * unit, corners);
      context.fill();
      this.#sprites.set(fill, sprite.transferToImageBitmap());
    }
    return this.#sprites.get(fill);
  }

  stamp(sprite, x, y) {
    this.#context.drawImage(sprite, Math.round(x * this.#unit), Math.round(y * this.#unit));
  }

  box(box, radius, fill) {
    this.#trace(box, radius);
    this.#context.fillStyle = fill;
    this.#context.fill();
  }

  outline(box, radius) {
    this.#trace(box, radius);
    this.#context.strokeStyle = colour("text");
    this.#context.lineWidth = 1.5 * devicePixelRatio;
    this.#context.stroke();
  }

  font(size) {
    this.#context.font = font(size * this.#unit);
  }

  text(text, x, y, fill, align = "center") {
    Object.assign(this.#context, { fillStyle: fill, textAlign: align });
    this.#context.fillText(text, x * this.#unit, y * this.#unit);
  }

  #trace({ x, y, width, height }, radius) {
    this.#context.beginPath();
    this.#context.roundRect(...[x, y, width, height, radius].map((length) => length * this.#unit));
  }
}

function seatBox({ x, y }, inset) {
  return { x: x + inset, y: y + inset, width: 1 - 2 * inset, height: 1 - 2 * inset };
}

function pixelOf(hex) {
  const channels = [1, 3, 5].map((at) => parseInt(hex.slice(at, at + 2), 16));
  return new Uint32Array(Uint8Array.of(...channels, 255).buffer)[0];
}

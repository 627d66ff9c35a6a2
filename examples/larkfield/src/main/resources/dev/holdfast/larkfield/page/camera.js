// Which part of the venue the map shows, and the gestures that move it.

const SCALE_MAX = 56;
const DRAG_PIXELS = 5;

export class Camera {
  /** Pixels to a seat. */
  scale = 24;
  onMove = () => {};
  /** Called with a point of the venue, or null when the pointer leaves. */
  onPoint = (_point) => {};
  onClick = (_point) => {};

  #canvas;
  #venue;
  #pointers = new Map();
  #travelled = 0;

  constructor(canvas, venue) {
    [this.#canvas, this.#venue] = [canvas, venue];
    this.centre = { x: venue.width / 2, y: canvas.clientHeight / 2 / this.scale };
    canvas.onpointerdown = (event) => this.#press(event);
    canvas.onpointermove = (event) => this.#move(event);
    canvas.onpointerup = canvas.onpointercancel = (event) => this.#lift(event);
    canvas.onpointerleave = () => this.onPoint(null);
    canvas.onwheel = (event) => {
      event.preventDefault();
      this.zoom(Math.exp(-event.deltaY / 400), this.#pointAt(event));
    };
  }

  /** What is in view, in the venue's units. */
  get bounds() {
    const halfWidth = this.#canvas.clientWidth / 2 / this.scale;
    const halfHeight = this.#canvas.clientHeight / 2 / this.scale;
    const { x, y } = this.centre;
    return { left: x - halfWidth, top: y - halfHeight, right: x + halfWidth, bottom: y + halfHeight };
  }

  lookAt({ x, y }, scale = this.scale) {
    this.centre = { x: clamp(x, 0, this.#venue.width), y: clamp(y, 0, this.#venue.height) };
    this.scale = scale;
    this.onMove();
  }

  showAll() {
    this.lookAt({ x: this.#venue.width / 2, y: this.#venue.height / 2 }, this.#scaleMin);
  }

  /** Zooms about a point, which stays where it is on the screen. */
  zoom(factor, about = this.centre) {
    const scale = clamp(this.scale * factor, this.#scaleMin, SCALE_MAX);
    const towards = (axis) => about[axis] + ((this.centre[axis] - about[axis]) * this.scale) / scale;
    this.lookAt({ x: towards("x"), y: towards("y") }, scale);
  }

  get #scaleMin() {
    const { clientWidth, clientHeight } = this.#canvas;
    return Math.min(clientWidth / this.#venue.width, clientHeight / this.#venue.height, 24);
  }

  #pointAt({ offsetX, offsetY }) {
    const { left, top } = this.bounds;
    return { x: left + offsetX / this.scale, y: top + offsetY / this.scale };
  }

  #press(event) {
    this.#canvas.setPointerCapture(event.pointerId);
    this.#pointers.set(event.pointerId, event);
    this.#travelled = this.#pointers.size > 1 ? Infinity : 0;
  }

  #move(event) {
    const last = this.#pointers.get(event.pointerId);
    if (!last) return this.onPoint(this.#pointAt(event));
    this.#pointers.set(event.pointerId, event);
    const other = [...this.#pointers.values()].find((pointer) => pointer !== event);
    if (other) return this.zoom(distance(event, other) / distance(last, other) || 1);
    this.#travelled += distance(event, last);
    this.lookAt({
      x: this.centre.x - (event.clientX - last.clientX) / this.scale,
      y: this.centre.y - (event.clientY - last.clientY) / this.scale,
    });
  }

  #lift(event) {
    const wasDown = this.#pointers.delete(event.pointerId);
    const isClick = event.type === "pointerup" && event.button === 0;
    if (wasDown && isClick && this.#travelled < DRAG_PIXELS) this.onClick(this.#pointAt(event));
  }
}

function clamp(value, low, high) {
  return Math.min(Math.max(value, low), high);
}

function distance(a, b) {
  return Math.hypot(a.clientX - b.clientX, a.clientY - b.clientY);
}

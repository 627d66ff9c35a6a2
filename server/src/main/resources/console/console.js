// Everything here is asked of the node that served the page, which asks the others.
// Names and failures come from outside, so they only ever become text nodes.

const CHART = { left: 48, width: 552, top: 8, height: 114, spanMillis: 120_000, decades: [0.1, 1, 10, 100, 1000] };
const $ = (selector) => document.querySelector(selector);
const count = (n) => n?.toLocaleString("en") ?? "–";
const millis = (n) => (n ? `≤ ${count(n)} ms` : "–");
const plural = (n, noun) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;

let cluster;
let activity;
let waits = [];
let parkedShown;
let worst = 0;

/** @param {string | Node | (string | Node)[]} content */
function element(tag, content = [], className = "") {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...[content].flat());
  return made;
}

function fill(table, rows, classOf = (_at) => "") {
  const headings = $(`${table} thead tr`).children;
  const cells = (row) => row.map((cell, column) => element("td", cell, headings[column].className));
  $(`${table} tbody`).replaceChildren(...rows.map((row, at) => element("tr", cells(row), classOf(at))));
}

function say(verdict, state) {
  Object.assign($("#verdict"), { textContent: verdict, className: state });
}

async function ask(path, method = "GET") {
  const token = sessionStorage.getItem("token");
  const headers = token ? { Authorization: `Bearer ${token}` } : {};
  const response = await fetch(path, { method, headers, signal: AbortSignal.timeout(12_000) });
  $("#login").hidden = response.status !== 401;
  if (response.status === 401) {
    $("main").hidden = true;
    throw new Error(token ? "That is not the admin token." : "This cluster needs its admin token.");
  }
  const body = JSON.parse(await response.text(), keepDigits);
  if (!response.ok) throw new Error(body.detail);
  return body;
}

function showCluster(answer) {
  cluster = answer;
  const shut = cluster.unservedShards;
  const short = cluster.underReplicatedShards - shut;
  const away = cluster.coordinatorUp ? "" : " The coordinator is out of reach.";
  if (shut) say(`${plural(shut, "shard")} shut.${away}`, "shut");
  else if (short) say(`Serving, with ${plural(short, "shard")} short of a copy.${away}`, "short");
  else say(`All ${plural(cluster.shards, "shard")} at full strength.${away}`, away ? "short" : "whole");
  Object.assign($("main"), { hidden: false, className: "" });
  showShards();
  showRepair();
  showNodes();
}

function showShards() {
  const grid = $("#shards");
  if (grid.children.length !== cluster.shards) {
    grid.style.setProperty("--cell", `${Math.max(3, Math.min(18, Math.floor(230 / Math.sqrt(cluster.shards))))}px`);
    grid.replaceChildren(...Array.from({ length: cluster.shards }, () => element("i")));
  }
  const troubleOf = new Map(cluster.troubles.flatMap((trouble) => trouble.shards.map((shard) => [shard, trouble])));
  const stateOf = (trouble) => (trouble ? (trouble.shut ? "shut" : "short") : "whole");
  [...grid.children].forEach((cell, shard) => {
    cell.className = stateOf(troubleOf.get(shard));
    cell.title = `Shard ${shard}. ${troubleOf.get(shard)?.why ?? ""}`;
  });
  $("#troubles").replaceChildren(
    ...cluster.troubles.map((it) =>
      element("li", [element("strong", plural(it.shards.length, "shard")), `: ${it.why} ${it.remedy}`], stateOf(it)),
    ),
  );
}

// The cluster keeps no history, so progress is counted from the worst that this page has seen.
function showRepair() {
  const left = cluster.underReplicatedShards;
  worst = left && Math.max(worst, left);
  const copying = cluster.troubles.filter((it) => ["moving", "reseeding"].includes(it.condition)).flatMap((it) => it.shards);
  Object.assign($("#repaired"), { hidden: !left, max: worst || 1, value: worst - left });
  $("#repair").textContent = left
    ? `Repair: ${count(worst - left)} of ${count(worst)} done, ${count(copying.length)} being copied.`
    : "Nothing to repair.";
}

function showNodes() {
  const nodes = (cluster?.nodes ?? []).toSorted((a, b) => a.up - b.up || a.name.localeCompare(b.name, "en", { numeric: true }));
  const rows = nodes.map((node) => {
    const load = activity?.nodes[node.name] ?? {};
    const state = node.up ? node.state : node.state === "barred" ? "barred" : "down";
    const figures = [node.replicas, node.owned, load.objects, load.turnsPerSecond, load.refusedPerSecond].map(count);
    return [node.name, node.zone, state, ...figures, millis(load.gateWaitP99Millis), count(load.pendingCalls)];
  });
  fill("#nodes", rows, (at) => ({ down: "shut", draining: "short" })[rows[at][2]] ?? "");
}

function showActivity(answer) {
  activity = answer;
  const { total, hottest } = activity;
  $("#p50").textContent = millis(total.gateWaitP50Millis);
  $("#p99").textContent = millis(total.gateWaitP99Millis);
  $("#turns").textContent = count(total.turnsPerSecond);
  $("#refused").textContent = count(total.refusedPerSecond);
  fill("#hottest", hottest.map((it) => [it.object, it.owner, count(it.turnsPerSecond)]));
  $("#hottest-note").textContent = hottest.length ? "" : "No object is busy.";

  const now = Date.now();
  waits = [...waits.filter((it) => now - it.at < CHART.spanMillis), { at: now, ...total }];
  $("#p50-line").setAttribute("d", line(now, "gateWaitP50Millis"));
  $("#p99-line").setAttribute("d", line(now, "gateWaitP99Millis"));
  showNodes();
}

function heightOf(wait) {
  const [low, high] = [CHART.decades[0], CHART.decades.at(-1)];
  return CHART.top + CHART.height * (1 - Math.log(Math.min(wait, high) / low) / Math.log(high / low));
}

// A moment without turns has no wait, and leaves a gap.
function line(now, field) {
  const x = (at) => CHART.left + CHART.width * (1 - (now - at) / CHART.spanMillis);
  return waits.map((it, i) => (it[field] ? `${waits[i - 1]?.[field] ? "L" : "M"}${x(it.at)} ${heightOf(it[field])}h0` : "")).join("");
}

function drawScale() {
  const add = (tag, attributes, text = "") => {
    const made = $("#scale").appendChild(document.createElementNS("http://www.w3.org/2000/svg", tag));
    Object.entries(attributes).forEach(([name, value]) => made.setAttribute(name, value));
    made.textContent = text;
  };
  for (const wait of CHART.decades) {
    const y = heightOf(wait);
    add("line", { x1: CHART.left, x2: CHART.left + CHART.width, y1: y, y2: y });
    add("text", { x: 0, y: y + 4 }, wait < 1000 ? `${wait} ms` : "1 s");
  }
}

function showParked(answer) {
  // Rows that were rebuilt for nothing would take a click away from under the pointer.
  const shown = JSON.stringify(answer, (key, value) => (key === "seconds" ? undefined : value));
  if (parkedShown === shown) return;
  parkedShown = shown;
  fill("#parked", [
    ...answer.stopped.map((it) => [it.object, it.event, "", `The object is ${it.state}.`, it.state === "stuck" ? "" : retryButton(it)]),
    ...answer.parked.map((it) => [it.object, it.event, count(it.waiting), it.failure, retryButton(it)]),
  ]);
  $("#parked-note").textContent = [
    answer.parked.length ? "" : "Nothing is parked.",
    answer.unlisted ? `And ${count(answer.unlisted)} more.` : "",
    answer.silent.length ? `No answer came from ${answer.silent.join(", ")}.` : "",
  ].join(" ").trim();
}

function retryButton({ object }) {
  const button = element("button", "Retry");
  button.onclick = () =>
    ask(`/parked/${object}/retry`, "POST").then(
      () => ($("#parked-note").textContent = `${object} is trying again.`),
      (failure) => ($("#parked-note").textContent = failure.message),
    );
  return button;
}

// A long has more digits than a number here can hold, so it is kept as it was written.
function keepDigits(_key, value, context = undefined) {
  return Number.isInteger(value) && !Number.isSafeInteger(value) && context ? context.source : value;
}

function rowsOfMap(object, name, { entries, next }) {
  const rows = entries.map((it) => [`map ${name}`, JSON.stringify(it.key), JSON.stringify(it.value)]);
  const more = element("button", "Next page");
  more.onclick = () => showObject(object, { name, after: next });
  return next === null ? rows : [...rows, [`map ${name}`, "", more]];
}

function rowsOfWork(work) {
  return work.items.map((it) => {
    const facts = [it.state, it.time, it.detail, it.failures && plural(it.failures, "failure"), it.content !== null && JSON.stringify(it.content)];
    return [`${work.kind} (${count(work.count)})`, it.name, facts.filter(Boolean).join(" · ")];
  });
}

async function showObject(object, page = {}) {
  try {
    const view = await ask(`/objects/${object}/state?${new URLSearchParams(page)}`);
    const rows = [
      ...Object.entries(view.cells).map(([name, value]) => [`cell ${name}`, "", JSON.stringify(value)]),
      ...Object.entries(view.maps).flatMap(([name, entries]) => rowsOfMap(object, name, entries)),
      ...view.work.flatMap(rowsOfWork),
    ];
    fill("#state", rows);
    $("#state-note").textContent = rows.length ? "" : `${object} has stored nothing.`;
  } catch (failure) {
    fill("#state", []);
    $("#state-note").textContent = failure.message;
  }
}

// Each question costs every node a little, so a hidden tab asks none.
async function follow(path, pauseMillis, show, onFailure = (_failure) => {}) {
  for (;;) {
    if (!document.hidden) await ask(path).then(show, onFailure);
    await new Promise((resume) => setTimeout(resume, pauseMillis));
  }
}

$("#login").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", $("#token").value.trim());
  location.reload();
};

$("#lookup").onsubmit = (event) => {
  event.preventDefault();
  showObject($("#object").value);
};

drawScale();
follow("/activity", 500, showActivity);
follow("/parked", 2000, showParked);
follow("/cluster", 2000, showCluster, (failure) => {
  say(failure.name === "Error" ? failure.message : "This node does not answer. Any other has the same console.", "shut");
  $("main").className = "stale";
});

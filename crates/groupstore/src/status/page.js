// Polls status.json and draws it. Server text enters the page only as text nodes and attributes.

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 10_000;
const HISTORY_SECONDS = 60;
// A node is slow in a stage if its mean exceeds the median node's by both of these.
const SLOW_FACTOR = 3;
const SLOW_MARGIN_SECONDS = 0.01;

// In the order of a PUT, then of a GET. Other stages follow under their metric labels.
const STAGE_TITLES = new Map([
  ["gateway_request", "Whole request"],
  ["gateway_receive", "Receive body"],
  ["gateway_append", "Store fragments"],
  ["group_queue", "Disk queue"],
  ["group_write", "Disk write"],
  ["group_sync", "Disk sync"],
  ["gateway_index_commit", "Commit to index"],
  ["proposal_queue", "Proposal queue"],
  ["raft_queue", "Raft log queue"],
  ["raft_write", "Raft log write"],
  ["raft_sync", "Raft log sync"],
  ["index_apply", "Index apply"],
  ["gateway_index_lookup", "Look up in index"],
  ["index_query", "Index query"],
  ["gateway_read", "Read fragments"],
  ["group_read", "Disk read"],
]);
const THROUGHPUT_SERIES = [
  { key: "server_error", title: "Errors", color: "red" },
  { key: "slow_down", title: "SlowDown", color: "amber" },
  { key: "get_succeeded", title: "GET", color: "green" },
  { key: "put_succeeded", title: "PUT", color: "blue" },
];
const LATENCY_SERIES = [
  { key: "gateway_receive", color: "green" },
  { key: "gateway_append", color: "amber" },
  { key: "gateway_index_commit", color: "purple" },
  { key: "gateway_request", color: "blue" },
];

const history = [];
let isPaused = false;

const formatCount = (value = 0) => value.toLocaleString("en", { maximumFractionDigits: value < 10 ? 1 : 0 });
const formatCompact = (value) => value.toLocaleString("en", { notation: "compact" });
const formatSeconds = (value = 0) => (value >= 1 ? `${formatCount(value)} s` : `${formatCount(value * 1000)} ms`);
const formatLabel = (key) => key.replaceAll("_", " ").replace(/md5|^.|r(?=aft)/g, (text) => text.toUpperCase());
const formatStage = (key) => STAGE_TITLES.get(key) ?? formatLabel(key);

function formatBytes(value = 0) {
  const exponent = Math.floor(Math.log2(Math.max(value, 1)) / 10);
  return `${formatCount(value / 1024 ** exponent)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"][exponent]}`;
}

function createElement(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.append(...children);
  return shape;
}

const createBadge = (state, text = state) => createElement("span", `badge ${state}`, text);
const setContents = (id, ...children) => document.getElementById(id).replaceChildren(...children);

function createBar(fraction, caption = "") {
  const fill = createElement("div", "");
  fill.style.width = `${100 * fraction}%`;
  return createElement("span", "", createElement("div", "bar", fill), caption);
}

/** A title that starts with "#" marks a numeric column. */
function drawTable(id, titles, rows) {
  const createRow = (tag, cells) =>
    createElement("tr", "", ...cells.map((cell, index) => createElement(tag, titles[index][0] === "#" ? "number" : "", cell)));
  const body = rows.length ? rows : [[createElement("span", "muted", "No activity")]];
  setContents(id, createRow("th", titles.map((title) => title.replace("#", ""))), ...body.map((row) => createRow("td", row)));
}

function drawChart(id, series, getValue, formatValue, minimumRange) {
  const [left, right, top, bottom] = [56, 636, 10, 150];
  const peak = Math.max(minimumRange, ...history.flatMap(({ total }) => series.map(({ key }) => getValue(total, key))));
  const magnitude = 10 ** Math.floor(Math.log10(peak / 4));
  const step = Math.ceil(peak / 4 / magnitude) * magnitude;
  const getX = (ageSeconds) => right - ((right - left) * ageSeconds) / HISTORY_SECONDS;
  const getY = (value) => bottom - ((bottom - top) * value) / (4 * step);
  const chart = createShape("svg", { viewBox: "0 0 640 172", role: "img" });
  for (let index = 0; index <= 4; index++) {
    const [y, ageSeconds] = [getY(index * step), (index * HISTORY_SECONDS) / 4];
    chart.append(
      createShape("line", { x1: left, x2: right, y1: y, y2: y }),
      createShape("text", { x: left - 6, y: y + 4 }, formatValue(index * step)),
      createShape("text", { x: getX(ageSeconds), y: bottom + 17 }, ageSeconds ? `−${ageSeconds} s` : "now"),
    );
  }
  const legend = createElement("div", "legend");
  const latest = history.at(-1);
  for (const { key, color, title = formatStage(key) } of latest ? series : []) {
    const points = history.map(({ seconds, total }) => [getX(latest.seconds - seconds), getY(getValue(total, key))]);
    chart.append(createShape("polyline", { class: color, points: points.join(" ") }));
    legend.prepend(createElement("span", color, `${title} ${formatValue(getValue(latest.total, key))}`));
  }
  setContents(id, chart, legend);
}

/** Returns, for each active stage, its nodes from the slowest to the fastest. */
function rankNodes(nodes, total) {
  const keys = new Set([...STAGE_TITLES.keys(), ...Object.keys(total.stages)].filter((key) => total.stages[key]));
  return [...keys].map((key) => {
    const entries = nodes.flatMap((node) => (node.stages?.[key] ? [{ key, node, mean: node.stages[key].mean }] : []));
    entries.sort((first, second) => second.mean - first.mean);
    const median = entries[Math.floor(entries.length / 2)].mean;
    const threshold = Math.max(median * SLOW_FACTOR, median + SLOW_MARGIN_SECONDS);
    return entries.map((entry) => ({ ...entry, median, isSlow: entry.mean > threshold }));
  });
}

function drawTiles(cluster, { rates, stages }) {
  const tiles = [
    ["PUT per second", formatCount(rates.put_succeeded), `${formatBytes(rates.put_bytes)}/s`],
    ["GET per second", formatCount(rates.get_succeeded), `${formatBytes(rates.get_bytes)}/s`],
    ["Request p99", formatSeconds(stages.gateway_request?.p99), `p50 ${formatSeconds(stages.gateway_request?.p50)}`],
    ["SlowDown per second", formatCount(rates.slow_down), `${formatCount(rates.server_error)} errors per second`, rates.slow_down > 0],
    ["Failures survivable", `${cluster.tolerated_storage_failures} + ${cluster.tolerated_index_failures}`, "storage + index"],
    ["Free space", formatBytes(cluster.free_bytes), `of ${formatBytes(cluster.capacity_bytes)}`],
  ];
  const createTile = ([title, value, detail, isWarning]) =>
    createElement("div", "tile", title, createElement("strong", isWarning ? "amber" : "", value), createElement("span", "muted", detail));
  setContents("tiles", ...tiles.map(createTile));
}

function drawStages(rankings, { stages }) {
  const peak = Math.max(...Object.values(stages).map((stage) => stage.p99));
  const rows = rankings.map(([{ key, node, mean, isSlow }]) => {
    const { rate, p50, p99 } = stages[key];
    const text = `${node.name} ${formatSeconds(mean)}`;
    const slowest = isSlow ? createBadge("slow", text) : createElement("span", "muted", text);
    return [formatStage(key), formatCount(rate), formatSeconds(p50), formatSeconds(p99), createBar(p99 / peak), slowest];
  });
  drawTable("stages", ["Stage", "#Per second", "#p50", "#p99", "", "Slowest node, mean"], rows);
}

function drawBatchesAndEvents({ batches, rates }) {
  const rows = Object.entries(batches).map(([key, { rate, mean, p99 }]) => [formatLabel(key), ...[rate, mean, p99].map((value) => formatCount(value))]);
  drawTable("batches", ["Batch", "#Per second", "#Mean", "#p99"], rows);
  const events = Object.entries(rates).filter(([key, rate]) => rate > 0 && !/^(process|put|get)_/.test(key));
  const formatEvent = ([key, rate]) => `${formatLabel(key)} ${key.endsWith("bytes") ? formatBytes(rate) : formatCount(rate)}`;
  setContents("events", ...events.map((event) => createElement("span", "", formatEvent(event))));
}

function drawGroups(groups) {
  const createCell = ({ name, leader, voters, lag_entries, waiting_for }) => {
    const color = leader === null ? "red" : waiting_for.length ? "amber" : "green";
    const title = [`Shard ${name}, leader ${leader ?? "none"}`, `Voters: ${voters.join(", ")}`, ...waiting_for].join("\n");
    return Object.assign(createElement("div", color, leader === null ? "×" : formatCompact(lag_entries)), { title });
  };
  setContents("groups", ...groups.map(createCell));
}

function describeHoldings(node) {
  if (node.role === "gateway") return `${formatCount(node.rates?.put_succeeded)} PUT/s, ${formatCount(node.rates?.slow_down)} SlowDown/s`;
  if (node.role === "index") return `${node.replica_count} replicas, ${node.leader_count} leading`;
  const sumDisks = (field) => node.disks.reduce((sum, disk) => sum + disk[field], 0);
  const [free, capacity] = [sumDisks("free_bytes"), sumDisks("capacity_bytes")];
  return createBar(capacity && 1 - free / capacity, `${formatBytes(free)} free, writing ${formatBytes(node.rates?.group_written_bytes)}/s`);
}

function drawNodes(nodes, slowEntries) {
  const getState = (node) => (node.state === "up" && slowEntries.some((entry) => entry.node === node) ? "slow" : node.state);
  const sorted = nodes.toSorted((first, second) => (getState(first) === "up") - (getState(second) === "up"));
  const rows = sorted.map((node) => {
    const sync = node.stages?.group_sync ?? node.stages?.raft_sync;
    return [
      node.name,
      createBadge(getState(node)),
      node.role,
      node.address,
      node.rack ?? node.host,
      node.rates ? `${Math.round(100 * node.rates.process_cpu_seconds_total)}%` : "",
      node.gauges ? formatBytes(node.gauges.process_resident_memory_bytes) : "",
      sync ? formatSeconds(sync.mean) : "",
      describeHoldings(node),
    ];
  });
  drawTable("nodes", ["Name", "State", "Role", "Address", "Failure domain", "#CPU", "#Memory", "#Sync", "Load"], rows);
}

function drawHealth(health, problems) {
  document.body.classList.toggle("stale", health === "unreachable");
  setContents("health", createBadge(health));
  setContents("problems", ...problems.map((problem) => createElement("li", "", problem)));
}

function drawStatus({ cluster, activity }) {
  const total = activity?.total ?? { rates: {}, stages: {}, batches: {} };
  const nodes = cluster.nodes.map((node) => ({ ...node, ...activity?.nodes[node.node_id] }));
  const seconds = performance.now() / 1000;
  if (nodes.some((node) => node.rates)) history.push({ seconds, total });
  while (history[0]?.seconds < seconds - HISTORY_SECONDS) history.shift();

  const rankings = rankNodes(nodes, total);
  const slowEntries = rankings.flat().filter((entry) => entry.isSlow);
  const describeStage = ({ key, mean, median }) => `${formatStage(key)} ${formatSeconds(mean)} (median node ${formatSeconds(median)})`;
  const slowNodes = [...Map.groupBy(slowEntries, (entry) => entry.node.name)];
  const waitReasons = new Set(cluster.groups.flatMap((group) => (group.leader === null ? group.waiting_for : [])));
  const { repair } = cluster.maintenance;
  drawHealth(cluster.health, [
    ...cluster.problems,
    ...(repair ? [createBar(repair.done_count / (repair.done_count + repair.remaining_count || 1), `repair and drain: ${formatCount(repair.remaining_count)} chunks to go`)] : []),
    ...waitReasons,
    ...slowNodes.map(([name, entries]) => `${name} is slow: ${entries.map(describeStage).join(", ")}`),
  ]);
  setContents("summary", `${nodes.length} nodes, updated at ${new Date().toLocaleTimeString()}`);
  drawTiles(cluster, total);
  drawChart("throughput-chart", THROUGHPUT_SERIES, ({ rates }, key) => rates[key] ?? 0, formatCount, 4);
  drawChart("latency-chart", LATENCY_SERIES, ({ stages }, key) => stages[key]?.p99 ?? 0, formatSeconds, 0.004);
  drawStages(rankings, total);
  drawBatchesAndEvents(total);
  drawGroups(cluster.groups);
  drawNodes(nodes, slowEntries);
}

async function refreshStatus() {
  try {
    if (isPaused) return;
    // A relative URL would inherit a password in the page's URL, which `fetch` rejects.
    const url = new URL("status.json", location.origin + location.pathname);
    const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    const status = await response.json();
    if (status.error) throw new Error(status.error);
    if (!isPaused) drawStatus(status);
  } catch (error) {
    drawHealth("unreachable", [`cannot read the status: ${error.message}`]);
  } finally {
    setTimeout(refreshStatus, POLL_INTERVAL_MS);
  }
}

document.getElementById("pause").addEventListener("click", () => {
  isPaused = !isPaused;
  setContents("pause", isPaused ? "Resume" : "Pause");
});
refreshStatus();

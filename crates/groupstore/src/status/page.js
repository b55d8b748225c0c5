// Polls status.json and draws it. Server text enters the page only as text nodes and attributes.

const POLL_INTERVAL_MS = 1000;
// A report takes up to 3 s while nodes do not answer.
const REQUEST_TIMEOUT_MS = 4000;
const HISTORY_SECONDS = 60;
// A node is highlighted in a stage if its mean exceeds the median node's by both of these.
const SLOW_FACTOR = 3;
const SLOW_MARGIN_SECONDS = 0.01;

// In the order of a PUT, then of a GET. Other stages follow under their metric labels.
const STAGE_TITLES = new Map([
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
  { key: "ListObjectsV2", title: "LIST", color: "purple" },
  { key: "DeleteObject", title: "DELETE", color: "amber" },
  { key: "GetObject", title: "GET", color: "green" },
  { key: "PutObject", title: "PUT", color: "blue" },
];

const history = [];
const NO_SAMPLE = "–";
let isPaused = false;

const formatCount = (value) => value?.toLocaleString("en", { maximumFractionDigits: value < 10 ? 1 : 0 }) ?? NO_SAMPLE;
const formatCompact = (value) => value.toLocaleString("en", { notation: "compact" });

function formatSeconds(value) {
  if (value === undefined || value === null) return NO_SAMPLE;
  return value >= 1 ? `${formatCount(value)} s` : `${formatCount(value * 1000)} ms`;
}

const formatLabel = (key) => key.replaceAll("_", " ").replace(/md5|^.|r(?=aft)/g, (text) => text.toUpperCase());
const formatStage = (key) => STAGE_TITLES.get(key) ?? formatLabel(key);

function formatBytes(value) {
  if (value === undefined) return NO_SAMPLE;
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

/** Leaves an element alone while the user has selected text in it. */
function setContents(id, ...children) {
  const element = document.getElementById(id);
  const selection = getSelection();
  const isSelected = !selection.isCollapsed && selection.containsNode(element, true);
  if (!isSelected || id === "health") element.replaceChildren(...children);
}

function createBar(fraction, caption = "") {
  const fill = createElement("div", "");
  fill.style.width = `${100 * fraction}%`;
  return createElement("span", "", createElement("div", "bar", fill), caption);
}

/** On a narrow screen a row becomes a card, in which each cell shows its title. */
function createCell(tag, title, contents) {
  const cell = createElement(tag, title.startsWith("#") ? "number" : "", contents);
  cell.dataset.title = title.replace("#", "");
  return cell;
}

/** A title that starts with "#" marks a numeric column. */
function drawTable(id, titles, rows) {
  const createRow = (tag, cells) =>
    createElement("tr", "", ...cells.map((cell, index) => createCell(tag, titles[index], cell)));
  const body = rows.length ? rows : [[createElement("span", "muted", "No activity")]];
  setContents(id, createRow("th", titles.map((title) => title.replace("#", ""))), ...body.map((row) => createRow("td", row)));
}

function drawChart(id, series, getValue, formatValue, minimumRange) {
  // One unit is one pixel, so labels keep their size on any screen.
  const width = document.getElementById(id).clientWidth;
  const { left, right, top, bottom } = { left: 56, right: width - 4, top: 10, bottom: 150 };
  const peak = Math.max(minimumRange, ...history.flatMap(({ total }) => series.map(({ key }) => getValue(total, key) ?? 0)));
  const magnitude = 10 ** Math.floor(Math.log10(peak / 4));
  const step = Math.ceil(peak / 4 / magnitude) * magnitude;
  const getX = (ageSeconds) => right - ((right - left) * ageSeconds) / HISTORY_SECONDS;
  const getY = (value) => bottom - ((bottom - top) * value) / (4 * step);
  const chart = createShape("svg", { viewBox: `0 0 ${width} 172`, role: "img" });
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
  for (const { key, color, title } of latest ? series : []) {
    // An interval without a sample is a gap in the line.
    const lines = [[]];
    for (const { seconds, total } of history) {
      const value = getValue(total, key);
      if (value === undefined) lines.push([]);
      else lines.at(-1).push([getX(latest.seconds - seconds), getY(value)]);
    }
    chart.append(...lines.filter((points) => points.length).map((points) => createShape("polyline", { class: color, points: points.join(" ") })));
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

function drawTiles(cluster, { rates, operations }) {
  const tiles = [
    ["PUT per second", formatCount(rates.put_succeeded), `${formatBytes(rates.put_bytes)}/s`],
    ["GET per second", formatCount(rates.get_succeeded), `${formatBytes(rates.get_bytes)}/s`],
    ["PUT p99", formatSeconds(operations.PutObject?.p99), `p50 ${formatSeconds(operations.PutObject?.p50)}`],
    ["GET p99", formatSeconds(operations.GetObject?.p99), `p50 ${formatSeconds(operations.GetObject?.p50)}`],
    ["SlowDown per second", formatCount(rates.slow_down), `${formatCount(rates.server_error)} errors per second`, rates.slow_down > 0],
    ["Failures survivable", `${cluster.tolerated_storage_failures} + ${cluster.tolerated_index_failures}`, "storage + index"],
    ["Free space", formatBytes(cluster.free_bytes), `of ${formatBytes(cluster.capacity_bytes)}`],
  ];
  const createTile = ([title, value, detail, isWarning]) =>
    createElement("div", "tile", title, createElement("strong", isWarning ? "amber" : "", value), createElement("span", "muted", detail));
  setContents("tiles", ...tiles.map(createTile));
}

function drawOperations({ operations }) {
  const rows = Object.entries(operations).map(([name, { rate, p50, p99 }]) => [name, formatCount(rate), formatSeconds(p50), formatSeconds(p99)]);
  drawTable("operations", ["Operation", "#Per second", "#p50", "#p99"], rows);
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
  const createGroupCell = ({ name, leader, voters, lag_entries, waiting_for }) => {
    const color = leader === null ? "red" : waiting_for.length ? "amber" : "green";
    const title = [`Shard ${name}, leader ${leader ?? "none"}`, `Voters: ${voters.join(", ")}`, ...waiting_for].join("\n");
    return Object.assign(createElement("div", color, leader === null ? "×" : formatCompact(lag_entries)), { title });
  };
  setContents("groups", ...groups.map(createGroupCell));
}

function describeHoldings(node) {
  if (node.role === "gateway") return `${formatCount(node.rates?.put_succeeded)} PUT/s, ${formatCount(node.rates?.slow_down)} SlowDown/s`;
  if (node.role === "index") return `${node.replica_count} replicas, ${node.leader_count} leading`;
  const sumDisks = (field) => node.disks.reduce((sum, disk) => sum + disk[field], 0);
  const [free, capacity] = [sumDisks("free_bytes"), sumDisks("capacity_bytes")];
  return createBar(capacity && 1 - free / capacity, `${formatBytes(free)} free, writing ${formatBytes(node.rates?.group_written_bytes)}/s`);
}

function drawNodes(nodes) {
  const getState = (node) => (node.state === "up" && node.is_slow ? "slow" : node.state);
  const sorted = nodes.toSorted((first, second) => (getState(first) === "up") - (getState(second) === "up"));
  const rows = sorted.map((node) => {
    return [
      node.name,
      createBadge(getState(node)),
      node.role,
      node.address,
      node.rack ?? node.host,
      node.rates ? `${Math.round(100 * node.rates.process_cpu_seconds_total)}%` : "",
      node.gauges ? formatBytes(node.gauges.process_resident_memory_bytes) : "",
      describeHoldings(node),
    ];
  });
  drawTable("nodes", ["Name", "State", "Role", "Address", "Failure domain", "#CPU", "#Memory", "Load"], rows);
}

function drawDisks(nodes) {
  const rows = nodes.flatMap((node) => {
    const indexDisks = node.index_disk ? [{ disk_id: "index", state: "active", ...node.index_disk, ...node.index_space }] : [];
    return [...indexDisks, ...node.disks].map((disk) => {
      const state = disk.has_failed ? "failed" : disk.directory === undefined ? "unknown" : disk.state;
      const location = [disk.directory, disk.device].map((text) => text ?? NO_SAMPLE);
      return [`${disk.disk_id}`, node.name, createBadge(state), ...location, formatSeconds(disk.sync_seconds), formatBytes(disk.free_bytes)];
    });
  });
  drawTable("disks", ["Disk", "Node", "State", "Directory", "Device", "#Sync", "#Free"], rows);
}

function drawFeeds(feeds) {
  document.getElementById("feed-section").hidden = feeds.length === 0;
  const rows = feeds.map((feed) => [feed.bucket, feed.target, feed.kind, feed.state, formatSeconds(feed.lag_seconds), feed.error ?? ""]);
  drawTable("feeds", ["Bucket", "Target", "Kind", "State", "#Lag", "Error"], rows);
}

function drawHealth(health, problems) {
  document.body.classList.toggle("stale", health === "unreachable");
  setContents("health", createBadge(health));
  setContents("problems", ...problems.map((problem) => createElement("li", "", problem)));
}

function drawStatus({ cluster, activity, repair }) {
  const total = activity.total;
  const nodes = cluster.nodes.map((node) => ({ ...node, ...activity.nodes[node.node_id] }));
  const seconds = performance.now() / 1000;
  if (nodes.some((node) => node.rates)) history.push({ seconds, total });
  while (history[0]?.seconds < seconds - HISTORY_SECONDS) history.shift();

  const waitReasons = new Set(cluster.groups.flatMap((group) => (group.leader === null ? group.waiting_for : [])));
  drawHealth(cluster.health, [...cluster.problems, ...(repair ? [`repair and drain: ${repair}`] : []), ...waitReasons]);
  setContents("summary", `${nodes.length} nodes, updated at ${new Date().toLocaleTimeString()}`);
  drawTiles(cluster, total);
  drawChart("throughput-chart", THROUGHPUT_SERIES, ({ rates }, key) => rates[key], formatCount, 4);
  drawChart("latency-chart", LATENCY_SERIES, ({ operations }, key) => operations[key]?.p99, formatSeconds, 0.004);
  drawOperations(total);
  drawStages(rankNodes(nodes, total), total);
  drawBatchesAndEvents(total);
  drawGroups(cluster.groups);
  drawFeeds(cluster.feeds);
  drawNodes(nodes);
  drawDisks(nodes);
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

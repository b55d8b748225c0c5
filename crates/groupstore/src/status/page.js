// Polls status.json and draws it. Server text enters the page only as text nodes and attributes.

const POLL_INTERVAL_MS = 1000;
// A report takes up to 3 s while nodes do not answer.
const REQUEST_TIMEOUT_MS = 4000;
// What is older than this counts as stale, even if no request has failed yet.
const MAX_CURRENT_AGE_MS = POLL_INTERVAL_MS + REQUEST_TIMEOUT_MS;
const HISTORY_SECONDS = 60;
const MAX_LISTED_ROW_COUNT = 20;
// From the most to the least urgent, as in disk_report.rs.
const DISK_CONDITIONS = ["failed", "lost", "full", "slow", "unreachable", "unverified", "draining", "evacuated", "active"];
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
// When each element was last drawn, by ID. All times are from Date.now(), which also advances in sleep.
const drawTimes = new Map();
let isPaused = false;
// The health, the number of nodes and the time of the report that is shown.
let shownReport = null;
// Why the latest request failed, or null.
let fetchError = null;

const formatCount = (value) => value?.toLocaleString("en", { maximumFractionDigits: value < 10 ? 1 : 0 }) ?? NO_SAMPLE;
const formatCompact = (value) => value.toLocaleString("en", { notation: "compact" });

function formatSeconds(value) {
  if (value === undefined || value === null) return NO_SAMPLE;
  return value >= 1 ? `${formatCount(value)} s` : `${formatCount(value * 1000)} ms`;
}

const formatLatency = (latency) => `${latency?.is_lower_bound ? "at least " : ""}${formatSeconds(latency?.seconds)}`;

function formatAge(time) {
  const seconds = Math.round((Date.now() - time) / 1000);
  return seconds < 120 ? `${seconds} s` : `${Math.round(seconds / 60)} min`;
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

/** Leaves an element alone while the user has selected text in it, and then marks it with its age. */
function setContents(id, ...children) {
  const element = document.getElementById(id);
  const selection = getSelection();
  if (drawTimes.has(id) && !selection.isCollapsed && selection.containsNode(element, true)) {
    element.dataset.age = `${formatAge(drawTimes.get(id))} old, because text is selected`;
  } else {
    delete element.dataset.age;
    drawTimes.set(id, Date.now());
    element.replaceChildren(...children);
  }
}

/** Always brings an element up to date. Keeps each unchanged child, and so a selection in it. */
function mergeContents(id, ...children) {
  const element = document.getElementById(id);
  for (const oldChild of [...element.children]) {
    const index = children.findIndex((child) => !child.isConnected && child.isEqualNode(oldChild));
    if (index < 0) oldChild.remove();
    else children[index] = oldChild;
  }
  for (const [index, child] of children.entries()) {
    if (element.children[index] !== child) element.insertBefore(child, element.children[index] ?? null);
  }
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
function drawTable(id, titles, rows, emptyText = "No activity") {
  const createRow = (tag, cells) =>
    createElement("tr", "", ...cells.map((cell, index) => createCell(tag, titles[index], cell)));
  const body = rows.length ? rows : [[createElement("span", "muted", emptyText)]];
  setContents(id, createRow("th", titles.map((title) => title.replace("#", ""))), ...body.map((row) => createRow("td", row)));
}

/** Returns the first rows, and one that counts the others. */
function limitRows(rows) {
  const omittedCount = rows.length - MAX_LISTED_ROW_COUNT;
  return omittedCount > 0 ? [...rows.slice(0, MAX_LISTED_ROW_COUNT), [`and ${formatCount(omittedCount)} more`]] : rows;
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

function formatDegradedCount({ maintenance }) {
  const count = maintenance.degraded_chunk_count;
  if (maintenance.is_count_complete) return formatCount(count);
  return count ? `≥ ${formatCount(count)}` : "unknown";
}

function drawTiles(cluster, { rates, operations }) {
  // Only gateways have this rate, so without it no refusal could have been seen.
  const refusals = cluster.failures.filter(({ reason }) => reason !== "internal_error");
  const refusalRate = rates.slow_down === undefined ? undefined : refusals.reduce((sum, { rate }) => sum + rate, 0);
  const degradedCount = formatDegradedCount(cluster);
  const tiles = [
    ["PUT per second", formatCount(rates.put_succeeded), `${formatBytes(rates.put_bytes)}/s`],
    ["GET per second", formatCount(rates.get_succeeded), `${formatBytes(rates.get_bytes)}/s`],
    ["PUT p99", formatSeconds(operations.PutObject?.p99), `p50 ${formatSeconds(operations.PutObject?.p50)}`],
    ["GET p99", formatSeconds(operations.GetObject?.p99), `p50 ${formatSeconds(operations.GetObject?.p50)}`],
    ["Refused per second", formatCount(refusalRate), `${formatCount(rates.server_error)} errors per second`, cluster.failures.length > 0],
    ["Degraded chunks", degradedCount, "lack redundancy", degradedCount !== "0"],
    ["Failures survivable", `${cluster.tolerated_storage_failures} + ${cluster.tolerated_index_failures}`, "storage + index"],
    ["Free space", formatBytes(cluster.free_bytes), `of ${formatBytes(cluster.capacity_bytes)}`],
  ];
  const createTile = ([title, value, detail, isWarning]) =>
    createElement("div", "tile", title, createElement("strong", isWarning ? "amber" : "", value), createElement("span", "muted", detail));
  setContents("tiles", ...tiles.map(createTile));
}

function drawOperations({ operations, failures }) {
  const rows = Object.entries(operations).map(([name, { answer_rate, failure_rate, p50, p99 }]) => {
    const failed = failure_rate ? createBadge("red", formatCount(failure_rate)) : "0";
    return [name, formatCount(answer_rate), failed, formatSeconds(p50), formatSeconds(p99)];
  });
  drawTable("operations", ["Operation", "#Answered/s", "#Failed/s", "#p50", "#p99"], rows);
  document.getElementById("failure-section").hidden = failures.length === 0;
  const failureRows = failures.map(({ operation, reason, is_caused_by_cluster, access_key, bucket, rate }) => {
    return [operation, createBadge(is_caused_by_cluster ? "red" : "amber", reason), access_key ?? "", bucket ?? "", formatCount(rate)];
  });
  drawTable("failures", ["Operation", "Reason", "Access key", "Bucket", "#Per second"], limitRows(failureRows));
}

function describeQuota({ quota, byte_count, noncurrent_byte_count, part_byte_count, object_count, noncurrent_count }) {
  const limits = [
    { used: byte_count + noncurrent_byte_count + part_byte_count, limit: quota.max_byte_count, formatLimit: formatBytes },
    { used: object_count + noncurrent_count, limit: quota.max_version_count, formatLimit: (count) => `${formatCount(count)} versions` },
  ].filter(({ limit }) => limit !== null);
  const text = limits.map(({ limit, formatLimit }) => formatLimit(limit)).join(", ");
  return limits.some(({ used, limit }) => used >= limit) ? createBadge("full", `reached: ${text}`) : text;
}

function drawBuckets(buckets) {
  const rows = (buckets ?? []).map((bucket) => [
    bucket.name,
    formatCount(bucket.object_count),
    formatBytes(bucket.byte_count),
    formatCount(bucket.noncurrent_count),
    formatBytes(bucket.noncurrent_byte_count),
    describeQuota(bucket),
  ]);
  const titles = ["Bucket", "#Objects", "#Size", "#Noncurrent", "#Noncurrent size", "Quota"];
  drawTable("buckets", titles, limitRows(rows), buckets ? "No buckets" : "The usage is unknown");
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
  const measuredDisks = node.disks.filter((disk) => disk.capacity_bytes);
  if (measuredDisks.length === 0) return NO_SAMPLE;
  const sumDisks = (field) => measuredDisks.reduce((sum, disk) => sum + disk[field], 0);
  const [free, capacity] = [sumDisks("free_bytes"), sumDisks("capacity_bytes")];
  return createBar(1 - free / capacity, `${formatBytes(free)} free, writing ${formatBytes(node.rates?.group_written_bytes)}/s`);
}

function describeStopRisk({ state, stop_risk }) {
  if (["down", "unreachable", "superseded"].includes(state)) return "";
  return stop_risk ? `no, because ${stop_risk}` : "yes";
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
      describeStopRisk(node),
    ];
  });
  drawTable("nodes", ["Name", "State", "Role", "Address", "Failure domain", "#CPU", "#Memory", "Load", "May stop"], rows);
}

function drawDisks(nodes) {
  const disks = nodes.flatMap((node) => [node.index_disk ?? [], node.disks].flat().map((disk) => ({ ...disk, node })));
  disks.sort((first, second) => DISK_CONDITIONS.indexOf(first.condition) - DISK_CONDITIONS.indexOf(second.condition));
  const rows = disks.map((disk) => [
    `${disk.disk_id ?? "index"}`,
    disk.node.name,
    createBadge(disk.condition),
    disk.directory ?? NO_SAMPLE,
    disk.device ?? NO_SAMPLE,
    formatLatency(disk.write_latency),
    formatLatency(disk.sync_latency),
    formatBytes(disk.free_bytes),
  ]);
  drawTable("disks", ["Disk", "Node", "State", "Directory", "Device", "#Write", "#Sync", "#Free"], rows);
}

function describeDeadLetters({ dead_letter_count, dead_letter_key }) {
  return dead_letter_count ? `${formatCount(dead_letter_count)} dead letters, such as ${JSON.stringify(dead_letter_key)}` : "";
}

function drawFeeds(feeds) {
  document.getElementById("feed-section").hidden = feeds.length === 0;
  const rows = feeds.map((feed) => [feed.bucket, feed.target, feed.kind, feed.state, formatSeconds(feed.lag_seconds), feed.error ?? describeDeadLetters(feed)]);
  drawTable("feeds", ["Bucket", "Target", "Kind", "State", "#Lag", "Error"], rows);
}

/** Shows the health only while the report is current, and otherwise says why it is not, and its age. */
function drawHeader() {
  const isOverdue = shownReport !== null && Date.now() - shownReport.time > MAX_CURRENT_AGE_MS;
  let staleness = null;
  if (isPaused) staleness = { badge: "paused", cause: "Updates are paused." };
  else if (fetchError) staleness = { badge: "unreachable", cause: `Cannot read the status: ${fetchError}.` };
  else if (isOverdue) staleness = { badge: "stale", cause: "Waiting for a newer report." };
  const age = shownReport ? ` The report below is ${formatAge(shownReport.time)} old; the cluster was ${shownReport.health}.` : "";
  document.body.classList.toggle("stale", staleness !== null);
  mergeContents("health", createBadge(staleness?.badge ?? shownReport?.health ?? "connecting"));
  mergeContents("notice", ...(staleness ? [createElement("span", "", staleness.cause), createElement("span", "", age)] : []));
  if (shownReport) {
    const summary = `${shownReport.nodeCount} nodes, updated at ${new Date(shownReport.time).toLocaleTimeString()}`;
    mergeContents("summary", createElement("span", "", summary));
  }
}

function drawProblems({ problems, unavailable_problem_count, groups }, repair) {
  const waitReasons = new Set(groups.flatMap((group) => (group.leader === null ? group.waiting_for : [])));
  const lines = [...problems, ...(repair ? [`repair and drain: ${repair}`] : []), ...waitReasons];
  mergeContents("problems", ...lines.map((line, index) => createElement("li", index < unavailable_problem_count ? "unavailable" : "", line)));
}

function drawStatus({ cluster, activity, repair }) {
  const total = activity.total;
  const nodes = cluster.nodes.map((node) => ({ ...node, ...activity.nodes[node.node_id] }));
  const seconds = performance.now() / 1000;
  if (nodes.some((node) => node.rates)) history.push({ seconds, total });
  while (history[0]?.seconds < seconds - HISTORY_SECONDS) history.shift();

  shownReport = { health: cluster.health, nodeCount: nodes.length, time: Date.now() };
  drawProblems(cluster, repair);
  drawTiles(cluster, total);
  drawChart("throughput-chart", THROUGHPUT_SERIES, ({ rates }, key) => rates[key], formatCount, 4);
  drawChart("latency-chart", LATENCY_SERIES, ({ operations }, key) => operations[key]?.p99, formatSeconds, 0.004);
  drawOperations(cluster);
  drawStages(rankNodes(nodes, total), total);
  drawBatchesAndEvents(total);
  drawGroups(cluster.groups);
  drawFeeds(cluster.feeds);
  drawBuckets(cluster.buckets);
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
    fetchError = null;
  } catch (error) {
    fetchError = error.message;
  } finally {
    drawHeader();
    setTimeout(refreshStatus, POLL_INTERVAL_MS);
  }
}

document.getElementById("pause").addEventListener("click", () => {
  isPaused = !isPaused;
  document.getElementById("pause").textContent = isPaused ? "Resume" : "Pause";
  drawHeader();
});
setInterval(drawHeader, POLL_INTERVAL_MS);
drawHeader();
refreshStatus();

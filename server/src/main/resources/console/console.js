/**
 * @typedef {{node_id: number, state: string, hosted_roles: string, zone: string, sql_address: string}} ClusterNode
 * @typedef {{shard_id: number, leader_node_id: number | null, commit_index: number}} Shard
 * @typedef {{view_name: string, shard_id: number, cut: number, applied_index: number, lag_ms: number, replica_count: number}} Position
 * @typedef {{view_name: string, state: string, rows_done: number, rows_total: number, failure: string | null, read_error: string | null,
 *   generation: number, read_cost: number}} Build
 * @typedef {{view_name: string, row_count: number, mismatch_count: number, finished_at: number}} Audit
 * @typedef {{view_name: string, is_overdue: boolean, failure: string | null, jobs_done: number | null, jobs_total: number | null}} AuditStatus
 * @typedef {{node_id: number, read_count: number, write_count: number, read_p99_ms: number | null, write_p99_ms: number | null}} Traffic
 * @typedef {{query: string, calls: number, total_ms: number}} Statement
 * @typedef {{nodes?: ClusterNode[], shards?: Shard[], positions?: Position[], builds?: Build[], audits?: Audit[],
 *   audit_status?: AuditStatus[], traffic?: Traffic[], statements?: Statement[], error?: string}} Status
 * @typedef {{name: string, positions: Position[], audit?: Audit, auditStatus?: AuditStatus, build?: Build, readError?: string | null, failure?: string | null}} View
 * @typedef {"good" | "warning" | "bad"} Severity
 */

const POLL_INTERVAL_MS = 2000;
const MAX_RESPONSE_DELAY_MS = 5000;
const REQUEST_TIMEOUT_MS = 60_000;
const MAX_SAMPLE_COUNT = 300;
const BUSIEST_ROW_COUNT = 5;
const MAX_HEALTHY_LAG_MS = 1000;
const SERIES_COLORS = ["#0072b2", "#d55e00", "#009e73"];

/** @type {{seconds: number, rates: (number | null)[], latencies: (number | null)[]}[]} */
const samples = [];
/** The value of each counter in the last status that had it, and its increase per second until then.
 * @type {Map<string, {seconds: number, value: number, rate: number | null}>} */
let counters = new Map();
/** @type {Map<string, uPlot>} */
const charts = new Map();
/** @type {ClusterNode[]} */
let lastNodes = [];

/** @param {string} id */
function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} tag @param {object} properties @param {(Node | string)[]} children */
function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** @param {Severity} severity @param {string} text */
function createLabel(severity, text) {
  return createElement("span", { className: severity }, text);
}

/** @param {string} id @param {(Node | string)[][]} rows */
function renderTable(id, rows) {
  getElement(id).replaceChildren(
    ...rows.map((cells) => createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)))),
  );
}

/** @param {Status} status @returns {View[]} */
function listViews({ builds = [], positions = [], audits = [], audit_status = [] }) {
  return [...new Set(builds.map((build) => build.view_name))].map((name) => ({
    name,
    positions: positions.filter((position) => position.view_name === name),
    audit: audits.find((audit) => audit.view_name === name),
    auditStatus: audit_status.find((status) => status.view_name === name),
    build: builds.find((build) => build.view_name === name && build.state === "building"),
    readError: builds.find((build) => build.view_name === name && build.read_error)?.read_error,
    failure: builds.find((build) => build.view_name === name && build.failure)?.failure,
  }));
}

/** @param {View} view */
function isLagging(view) {
  return view.positions.some((position) => position.lag_ms > MAX_HEALTHY_LAG_MS);
}

/** @param {View} view @returns {[Severity, string]} */
function describeState(view) {
  if (view.readError) return ["bad", `reads fail: ${view.readError}`];
  if (view.failure) {
    return isLagging(view) ? ["bad", `not maintained: ${view.failure}`] : ["warning", `failure on ${view.failure}`];
  }
  if (isLagging(view)) return ["warning", "lags"];
  return view.positions.length > 0 ? ["good", "in step"] : ["warning", "not readable yet"];
}

/** @param {Status} status @param {View[]} views */
function createHealthLabel({ error, shards = [], nodes = [] }, views) {
  /** @param {(view: View) => unknown} condition */
  const findViews = (condition) => views.filter(condition).map((view) => view.name);
  /** @type {[Severity, string, (string | number)[]][]} */
  const problems = [
    ["bad", "The status is incomplete", error ? [error] : []],
    ["bad", "The last audit found differences", findViews((view) => view.audit?.mismatch_count)],
    [
      "bad",
      "Views whose reads fail",
      views.filter((view) => view.readError).map((view) => `${view.name} (${view.readError})`),
    ],
    [
      "bad",
      "Shards without a leader",
      shards.filter((shard) => shard.leader_node_id === null).map((shard) => shard.shard_id),
    ],
    ["bad", "Views that are not maintained", findViews((view) => view.failure && isLagging(view))],
    ["warning", "Views with a failed replica", findViews((view) => view.failure)],
    ["warning", "Views whose audit fails", findViews((view) => view.auditStatus?.failure)],
    ["warning", "Views whose audit is overdue", findViews((view) => view.auditStatus?.is_overdue)],
    ["warning", "Views that lag", findViews(isLagging)],
    [
      "warning",
      "Views are in step. Nodes that are not up",
      nodes.filter((node) => node.state !== "up").map((node) => node.node_id),
    ],
  ];
  const problem = problems.find(([, , subjects]) => subjects.length > 0);
  return problem
    ? createLabel(problem[0], `${problem[1]}: ${problem[2].join(", ")}`)
    : createLabel("good", "All views are in step");
}

/** @param {Position} position @param {Shard[]} shards @param {View} view */
function createShardMark({ shard_id, applied_index, lag_ms }, shards, view) {
  const entriesBehind = Math.max(0, shards[shard_id].commit_index - applied_index);
  // Positions are as old as the last heartbeat, so under load a healthy view appears some entries behind.
  const severity =
    shards[shard_id].leader_node_id === null || describeState(view)[0] === "bad"
      ? "bad"
      : entriesBehind > 0 && lag_ms > MAX_HEALTHY_LAG_MS
        ? "warning"
        : "good";
  return createElement("span", {
    className: `shard ${severity}`,
    title: `Shard ${shard_id}: ${entriesBehind} entries`,
  });
}

/** @param {Audit | undefined} audit */
function describeAudit(audit) {
  if (!audit) return "pending";
  const time = new Date(audit.finished_at).toLocaleTimeString();
  return audit.mismatch_count === 0
    ? createLabel("good", `${audit.row_count.toLocaleString()} rows equal at ${time}`)
    : createLabel("bad", `${audit.mismatch_count} differences at ${time}`);
}

/** @param {AuditStatus | undefined} status */
function describeAuditStatus(status) {
  if (status?.failure) return createLabel("warning", ` The audit fails: ${status.failure}`);
  if (status?.is_overdue) return createLabel("warning", " The audit is overdue");
  return status?.jobs_total ? ` (next: ${status.jobs_done} of ${status.jobs_total} jobs)` : "";
}

/** @param {View} view @param {Shard[]} shards */
function createViewCells(view, shards) {
  const { name, positions, audit, auditStatus, build } = view;
  return [
    name,
    createLabel(...describeState(view)),
    String(positions[0]?.replica_count ?? 0),
    positions[0]?.cut.toLocaleString() ?? "",
    positions.length > 0 ? `${positions[0].lag_ms} ms` : "",
    createElement("span", {}, ...positions.map((position) => createShardMark(position, shards, view))),
    createElement("span", {}, describeAudit(audit), describeAuditStatus(auditStatus)),
    build ? createElement("progress", { max: Math.max(1, build.rows_total), value: build.rows_done }) : "complete",
  ];
}

/** @param {Status} status */
function renderStatus(status) {
  const { nodes = [], shards = [] } = status;
  const views = listViews(status);
  getElement("health").replaceChildren(createHealthLabel(status, views));
  renderTable(
    "views",
    views.map((view) => createViewCells(view, shards)),
  );
  lastNodes = nodes;
  renderNodes(nodes, shards, status.traffic ?? []);
}

/** @param {ClusterNode[]} nodes @param {Shard[]} shards @param {Traffic[]} traffic */
function renderNodes(nodes, shards, traffic) {
  renderTable(
    "nodes",
    nodes.map((node) => [
      String(node.node_id),
      createLabel(node.state === "up" ? "good" : "bad", node.state),
      node.state === "unknown" ? "" : String(shards.filter((shard) => shard.leader_node_id === node.node_id).length),
      ...createTrafficCells(traffic.find((row) => row.node_id === node.node_id)),
      node.hosted_roles.replaceAll(",", ", "),
      node.zone,
      node.sql_address,
    ]),
  );
}

/** @param {Traffic | undefined} traffic */
function createTrafficCells(traffic) {
  if (!traffic) return ["", "", "", ""];
  return [
    formatNumber(getRate(`reads ${traffic.node_id}`)),
    formatNumber(traffic.read_p99_ms, " ms"),
    formatNumber(getRate(`writes ${traffic.node_id}`)),
    formatNumber(traffic.write_p99_ms, " ms"),
  ];
}

/** @param {number | null} value */
function formatNumber(value, unit = "") {
  return value === null ? "" : value.toLocaleString(undefined, { maximumSignificantDigits: 3 }) + unit;
}

/** Each counter has a rate of its own, so a node that leaves or restarts makes no jump in a sum. @param {Status} status */
function updateCounters({ traffic = [], shards = [], builds = [], statements = [] }) {
  const seconds = Date.now() / 1000;
  const previousCounters = counters;
  counters = new Map();
  /** @param {string} name @param {number} value */
  const update = (name, value) => {
    const previous = previousCounters.get(name);
    const rate = previous && value >= previous.value ? (value - previous.value) / (seconds - previous.seconds) : null;
    counters.set(name, { seconds, value, rate });
  };
  for (const row of traffic) {
    update(`reads ${row.node_id}`, row.read_count);
    update(`writes ${row.node_id}`, row.write_count);
  }
  for (const shard of shards.filter((row) => row.leader_node_id !== null))
    update(`commits ${shard.shard_id}`, shard.commit_index);
  for (const build of builds) update(`cost ${build.generation}`, build.read_cost);
  for (const statement of statements) {
    update(`calls ${statement.query}`, statement.calls);
    update(`time ${statement.query}`, statement.total_ms);
  }
}

/** @param {string} name */
function getRate(name) {
  return counters.get(name)?.rate ?? null;
}

/** Returns null until one of the counters has two values. @param {string[]} names */
function sumRates(names) {
  const rates = names.map(getRate).filter((rate) => rate !== null);
  return rates.length > 0 ? rates.reduce((sum, rate) => sum + rate) : null;
}

/** @template T @param {T[]} rows @param {(row: T) => number | null} computeRate */
function selectBusiest(rows, computeRate) {
  return rows
    .map((row) => ({ row, rate: computeRate(row) ?? 0 }))
    .filter(({ rate }) => rate > 0)
    .sort((first, second) => second.rate - first.rate)
    .slice(0, BUSIEST_ROW_COUNT);
}

/** @param {Status} status */
function renderBusiest({ shards = [], builds = [], statements = [] }) {
  renderTable(
    "busiest-shards",
    selectBusiest(shards, (shard) => getRate(`commits ${shard.shard_id}`)).map(({ row, rate }) => [
      String(row.shard_id),
      String(row.leader_node_id),
      formatNumber(rate),
    ]),
  );
  /** @param {Build[]} selected */
  const sumCosts = (selected) => sumRates(selected.map((build) => `cost ${build.generation}`));
  const viewNames = [...new Set(builds.map((build) => build.view_name))];
  renderTable(
    "busiest-views",
    selectBusiest(viewNames, (name) => sumCosts(builds.filter((build) => build.view_name === name))).map(
      ({ row, rate }) => [row, formatNumber((100 * rate) / Number(sumCosts(builds)), "%")],
    ),
  );
  renderTable(
    "busiest-statements",
    selectBusiest(statements, (statement) => getRate(`time ${statement.query}`)).map(({ row, rate }) => {
      const callRate = getRate(`calls ${row.query}`);
      return [formatNumber(callRate), formatNumber(callRate ? rate / callRate : null), row.query];
    }),
  );
}

/** @param {string} id @param {string[]} labels @param {(number | null)[][]} points the time, then one value for each label */
function renderChart(id, labels, points) {
  const size = { width: getElement(id).clientWidth, height: 200 };
  const series = labels.map((label, index) => ({ label, stroke: SERIES_COLORS[index], width: 2 }));
  const chart =
    charts.get(id) ?? new uPlot({ ...size, series: [{}, ...series], axes: [{}, { size: 70 }] }, [], getElement(id));
  charts.set(id, chart);
  chart.setSize(size);
  chart.setData([
    points.map((point) => Number(point[0])),
    ...labels.map((_, index) => points.map((point) => point[index + 1])),
  ]);
}

/** @param {Status} status */
function renderHistory({ shards = [], traffic = [] }) {
  /** @param {(number | null)[]} values */
  const findMaximum = (values) => Math.max(0, ...values.map(Number)) || null;
  samples.push({
    seconds: Date.now() / 1000,
    rates: [
      sumRates(traffic.map((row) => `reads ${row.node_id}`)),
      sumRates(traffic.map((row) => `writes ${row.node_id}`)),
      sumRates(shards.map((shard) => `commits ${shard.shard_id}`)),
    ],
    latencies: [
      findMaximum(traffic.map((row) => row.read_p99_ms)),
      findMaximum(traffic.map((row) => row.write_p99_ms)),
    ],
  });
  samples.splice(0, samples.length - MAX_SAMPLE_COUNT);
  renderChart(
    "throughput",
    ["Reads", "Writes", "Shard commits"],
    samples.map(({ seconds, rates }) => [seconds, ...rates]),
  );
  renderChart(
    "latency",
    ["Reads", "Writes"],
    samples.map(({ seconds, latencies }) => [seconds, ...latencies]),
  );
}

/** Of the last status, which may no longer be true, only the list of nodes stays. @param {string} message */
function showFailure(message) {
  getElement("dashboard").hidden = lastNodes.length === 0 || !getElement("login").hidden;
  getElement("activity").hidden = true;
  renderNodes(
    lastNodes.map((node) => ({ ...node, state: "unknown" })),
    [],
    [],
  );
  getElement("health").replaceChildren(createLabel("bad", message));
}

/** @param {string} authorization */
async function pollStatus(authorization) {
  const delayTimer = setTimeout(showFailure, MAX_RESPONSE_DELAY_MS, "This node does not answer");
  try {
    const response = await fetch("api/status", {
      headers: { authorization },
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    getElement("login").hidden = response.status !== 401;
    if (!response.ok) throw new Error(await response.text());
    const status = await response.json();
    getElement("dashboard").hidden = false;
    getElement("activity").hidden = false;
    updateCounters(status);
    renderStatus(status);
    renderBusiest(status);
    renderHistory(status);
  } catch (error) {
    showFailure(/** @type {Error} */ (error).message);
  }
  clearTimeout(delayTimer);
  if (getElement("login").hidden) setTimeout(pollStatus, POLL_INTERVAL_MS, authorization);
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  const form = new FormData(/** @type {HTMLFormElement} */ (event.target));
  const credentials = new TextEncoder().encode(`${form.get("user")}:${form.get("password")}`);
  pollStatus(`Basic ${btoa(String.fromCharCode(...credentials))}`);
});

import { callApi, createElement, createLink, createTable, formatBytes, setContent } from "./common.js";

const refreshIntervalMs = 1000;
const maxListedItems = 20;
const stateClasses = { ready: "good", waiting: "good", recovering: "warning", stalled: "bad", partitioned: "bad", unreachable: "bad", forgotten: "muted", degraded: "warning", unavailable: "bad" };
const stateNames = { waiting: "up, waits for other servers", stalled: "stalled on disk I/O", unreachable: "down" };

const formatCount = (count) => Math.round(count).toLocaleString("en");
const formatMean = (microseconds, count) => (count > 0 ? `${(microseconds / count / 1000).toFixed(2)} ms` : "-");
const createNote = (text) => createElement("p.muted", text);

/** Returns how each counter of server has grown per second since the previous report. */
function computeRates(server, report, previous) {
  const before = previous?.servers.find((other) => other.id === server.id)?.counters;
  if (!before || !server.counters) return {};
  const seconds = (Date.parse(report.collected_at) - Date.parse(previous.collected_at)) / 1000;
  return Object.fromEntries(Object.entries(server.counters).map(([name, value]) => [name, Math.max(value - before[name], 0) / seconds]));
}

/** Returns the median and the 99th percentile of the commits that servers have coordinated since the previous report. */
function formatPercentiles(servers, report, previous) {
  const bounds = report.latency_bounds_ms;
  const counts = Array(bounds.length + 1).fill(0);
  for (const server of servers) {
    const before = previous?.servers.find((other) => other.id === server.id)?.commit_latency_counts;
    if (before) server.commit_latency_counts?.forEach((count, index) => (counts[index] += Math.max(count - before[index], 0)));
  }
  const total = counts.reduce((sum, count) => sum + count);
  const formatPercentile = (fraction) => {
    let [rank, index] = [fraction * total, 0];
    while (rank > counts[index]) rank -= counts[index++];
    const lower = bounds[index - 1] ?? 0;
    if (index === bounds.length) return `over ${formatCount(lower)}`;
    const milliseconds = lower + ((bounds[index] - lower) * rank) / counts[index];
    return milliseconds.toFixed(milliseconds < 10 ? 1 : 0);
  };
  return total > 0 ? `${formatPercentile(0.5)} / ${formatPercentile(0.99)} ms` : "-";
}

/** Returns the nodes of a text in which `commands` are in backticks. */
const formatCommands = (text) => text.split("`").map((part, index) => (index % 2 ? createElement("code", part) : part));

function showHeadline({ summary }) {
  const line = [createElement("b", summary.state), ` ${summary.safety} ${summary.tolerance} `, createElement("b", formatCommands(summary.action))];
  const lastResort = summary.last_resort ? [createElement("p.last-resort", formatCommands(summary.last_resort))] : [];
  setContent("headline", createElement(`div.banner.${summary.severity}`, createElement("p", line), lastResort));
}

function createToleranceWarnings(kind, domains, totalShardCount) {
  return domains.slice(0, maxListedItems).map(({ name, shard_count: shardCount }) => {
    return createElement("p.warning", `The failure of ${kind} ${name} would stop ${shardCount} of ${totalShardCount} shards.`);
  });
}

function showSummary(report, rates, previous) {
  const sum = (name) => rates.reduce((total, rate) => total + (rate[name] ?? 0), 0);
  const { servers } = report;
  const members = servers.filter((server) => server.state !== "forgotten");
  const { unavailable, overloaded } = report.refusals;
  const refusalRate = sum("unavailable_refusals") + sum("overload_refusals") + sum("queue_refusals");
  const tiles = [
    ["Servers up", `${members.filter((server) => server.state !== "unreachable").length} of ${members.length}`],
    ["Commits per second", formatCount(sum("commits_coordinated"))],
    ["Commit latency, p50 / p99", formatPercentiles(servers, report, previous)],
    ["Aborts per second", formatCount(sum("aborts_coordinated"))],
    ["Refusals per second / total", `${formatCount(refusalRate)} / ${formatCount(unavailable + overloaded)}`],
    ["Pending attempts", formatCount(report.pending.attempt_count)],
  ];
  setContent("cluster", `cluster ${report.cluster_id}, as seen from ${report.served_by}`);
  setContent("summary", tiles.map(([label, value]) => createElement("section", createNote(label), createElement("strong", value))));
}

function showServers(report, rates, previous) {
  const rows = report.servers.map((server, index) => {
    const rate = rates[index];
    const unreached = (server.suspects ?? []).filter((id) => report.servers.find((other) => other.id === id)?.gauges);
    const notes = [
      server.draining && "draining",
      server.degraded && "takes no leadership",
      server.is_forget_deferred && "to be forgotten once enough servers run",
      unreached.length > 0 && `cannot reach ${unreached.join(", ")}`,
      server.relayed && `reaches ${server.relayed.join(", ")} only through other servers`,
    ];
    const state = createElement(`span.${stateClasses[server.state]}`, [stateNames[server.state] ?? server.state, ...notes].filter(Boolean).join(", "));
    state.title = server.error ?? "";
    const figures = server.gauges && [
      server.replica_count,
      server.leader_count,
      formatCount(rate.commits_coordinated ?? 0),
      formatPercentiles([server], report, previous),
      formatMean(rate.log_sync_microseconds, rate.log_syncs),
      `${formatCount((rate.cpu_microseconds ?? 0) / 1e4)}%`,
      formatBytes(server.gauges.resident_bytes ?? 0),
      server.gauges.connections,
    ];
    return [createElement("b", server.id), state, server.address, server.zone || "-", ...(figures ?? Array(8).fill("-"))];
  });
  const headings = ["Server", "State", "Address", "Zone", "Replicas", "Leaders", "Commits/s", "Commit p50 / p99", "Log sync", "CPU", "Memory", "Clients"];
  setContent("servers", createTable(headings, rows));
}

const getProblemClass = (problem) => (problem.is_electing ? "warning" : stateClasses[problem.state]);

function showShards({ shards, tolerance }) {
  const states = new Map(shards.problems.flatMap((problem) => problem.shards.map((shard) => [shard, getProblemClass(problem)])));
  const cells = Array.from({ length: shards.total }, (_, shard) => Object.assign(createElement(`i.${states.get(shard) ?? "good"}`), { title: `shard ${shard}` }));
  const problems = shards.problems.slice(0, maxListedItems).map((problem) => {
    const label = createElement(`b.${getProblemClass(problem)}`, `${problem.shards.length} ${problem.is_electing ? "electing" : problem.state}. `);
    return createElement("p", label, formatCommands(problem.remedy));
  });
  const counts = createNote(`${shards.healthy} healthy, ${shards.degraded} degraded, ${shards.unavailable} unavailable`);
  const zoneWarnings = createToleranceWarnings("zone", tolerance.critical_zones, shards.total);
  const serverWarnings = createToleranceWarnings("server", tolerance.critical_servers, shards.total);
  setContent("shards", counts, createElement("div.shard-map", cells), problems, zoneWarnings, serverWarnings);
}

function showRebalancing({ rebalancing }) {
  const rows = [
    ["Replicas left to copy", `${rebalancing.remaining_replica_count} (${formatBytes(rebalancing.remaining_bytes)})`],
    ["Leaders left to move", rebalancing.remaining_handover_count],
    ["Shards moving", rebalancing.moving_shard_count],
    ["Replicas catching up", `${rebalancing.learner_count} (${formatBytes(rebalancing.transferred_bytes)} sent)`],
  ];
  if (rebalancing.stalled_seconds > 0) rows.push(["Since the last finished copy", `${rebalancing.stalled_seconds} s`]);
  const obstacle = rebalancing.obstacle ? [createElement("p.warning", rebalancing.obstacle)] : [];
  const hasDetails = Object.values({ ...rebalancing, is_balanced: false }).some(Boolean);
  const note = createNote(rebalancing.is_balanced ? "Idle." : "Planning.");
  setContent("rebalancing", hasDetails ? [createTable([], rows), ...obstacle] : note);
}

function showContention({ hot_keys: hotKeys, conflicts, pending }) {
  const conflictRows = conflicts.slice(0, maxListedItems / 2).map((conflict) => {
    const waits = conflict.max_wait_ms > 0 ? `${conflict.mean_wait_ms.toFixed(1)} / ${conflict.max_wait_ms.toFixed(1)} ms` : "-";
    return [createLink(conflict.key), conflict.reason, conflict.per_second.toFixed(1), waits];
  });
  const links = hotKeys.slice(0, 5 * maxListedItems).map((key) => createLink(key));
  const parts = [
    conflictRows.length > 0 && createTable(["Key", "Reason", "Per second", "Wait, mean / longest"], conflictRows),
    links.length > 0 && createElement("div.links", createElement("span.muted", "Hot objects:"), links),
  ].filter(Boolean);
  setContent("hot", parts.length > 0 ? parts : createNote("No object that you may read is contended."));
  const rows = pending.attempts
    .slice(0, maxListedItems)
    .map((attempt) => [attempt.id, `${(attempt.age_ms / 1000).toFixed(0)} s`, attempt.participants.join(" "), attempt.blocked_by.join(" ")]);
  const table = [createNote(`They lock ${pending.locked_object_count} objects.`), createTable(["Attempt", "Age", "Shards", "Waits for shards"], rows)];
  setContent("pending", rows.length > 0 ? table : createNote("No attempt has been undecided for over a second."));
}

/** Returns a link to the page of server. Its HTTP port may listen on all addresses, and a certificate names the advertised host. */
function createPageLink(server) {
  const [listener, advertised] = [server.http_address, server.address].map((address) => new URL(`${location.protocol}//${address}/`));
  if (location.protocol === "https:" || ["0.0.0.0", "[::]"].includes(listener.hostname)) listener.hostname = advertised.hostname;
  return Object.assign(createElement("a", server.id), { href: listener.href });
}

/** Reports whether a server answers at url. The response of another origin is opaque, but only a running server sends one. */
function isAnswering(url) {
  return fetch(new URL("livez", url), { mode: "no-cors", signal: AbortSignal.timeout(refreshIntervalMs) }).then(() => true, () => false);
}

async function describeLostServer(report) {
  if (!report) return ["This server does not answer. Every other server has this page too."];
  const others = report.servers.filter((server) => server.http_address && server.id !== report.served_by).slice(0, maxListedItems).map(createPageLink);
  const answers = await Promise.all(others.map((link) => isAnswering(link.href)));
  const links = others.filter((_, index) => answers[index]);
  const time = new Date(report.collected_at).toLocaleTimeString();
  const text = `Server ${report.served_by} does not answer, so this page shows the state at ${time}.`;
  return links.length > 0 ? [`${text} Open it on another server:`, ...links.flatMap((link) => [" ", link])] : [`${text} Every other server has this page too.`];
}

async function refreshReport(previous) {
  const banner = document.getElementById("error");
  let report = previous;
  try {
    report = await callApi("status");
    const rates = report.servers.map((server) => computeRates(server, report, previous));
    if (report.collected_at !== previous?.collected_at) {
      for (const show of [showHeadline, showSummary, showServers, showShards, showRebalancing, showContention]) show(report, rates, previous);
    }
    document.body.className = "current";
    banner.hidden = true;
  } catch (error) {
    document.body.className = report ? "stale" : "";
    setContent("error", error.code ? error.message : await describeLostServer(report));
    banner.hidden = false;
  }
  setTimeout(refreshReport, refreshIntervalMs, report);
}

refreshReport();

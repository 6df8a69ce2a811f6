# Sourced by .ci/run: runs stages concurrently, each once its dependencies have ended.
# Servers suspect a peer after 40 ms of silence, so the cores are divided. Stages run on compute_cores, and
# lease the others for their clusters (internal/testing/corelease). A small machine runs one stage at a time.

stage_directory=$(mktemp -d)
stage_names=()
declare -A dependencies is_selected
trap 'rm -rf "$stage_directory"' EXIT

mapfile -t cores < <(taskset -cp $$ | sed 's/.*: //' | tr , '\n' | while IFS=- read -r first last; do seq "$first" "${last:-$first}"; done)
join_with_commas() { local IFS=,; echo "$*"; }
all_cores=$(join_with_commas "${cores[@]}")
compute_cores=$all_cores
is_concurrent=$((${#cores[@]} >= 8))
if ((is_concurrent)); then
  compute_core_count=$((${#cores[@]} * 3 / 8))
  compute_cores=$(join_with_commas "${cores[@]:0:compute_core_count}")
  CORELEASE_POOL=$(join_with_commas "${cores[@]:compute_core_count}")
  export CORELEASE_POOL
fi

# run_check DIRECTORY COMMAND... runs COMMAND, and records a failure without ending the stage.
run_check() {
  local directory=$1
  shift
  echo "-- [$SECONDS s] $directory: $*"
  (cd "$directory" && "$@") || echo "failed: $stage_name: $directory: $*" >>"$stage_directory/failures"
}

# use_all_cores is for a stage that every stage with a cluster depends on.
use_all_cores() { taskset -cp "$all_cores" "$BASHPID" >/dev/null; }

# lower_priority is for a stage that no other stage waits for, and that has no timeouts of seconds.
lower_priority() { renice -n 15 -p "$BASHPID" >/dev/null; }

# run_stage NAME waits for its dependencies, calls the function NAME, and then prints its output in one piece.
run_stage() {
  local stage_name=$1 dependency start_time TIMEFORMAT='%0R s, %0U s of user CPU, %0S s of system CPU'
  local path=$stage_directory/$stage_name
  for dependency in ${dependencies[$1]}; do
    until [[ -e $stage_directory/$dependency.summary ]]; do sleep 0.2; done
  done
  start_time=$SECONDS
  { time { (taskset -cp "$compute_cores" "$BASHPID" >/dev/null && "$stage_name") >"$path.log" 2>&1; }; } 2>"$path.time" ||
    echo "failed: $stage_name" >>"$stage_directory/failures"
  printf '%-28s from %4d s to %4d s: %s\n' "$stage_name" "$start_time" "$SECONDS" "$(<"$path.time")" >"$path.summary"
  flock "$stage_directory" sed '1s/^/\n== /' "$path.summary" "$path.log"
}

# add_stage NAME DEPENDENCY... must follow the stages that it depends on.
add_stage() {
  stage_names+=("$1")
  dependencies[$1]=${*:2}
}

select_stage() {
  [[ -v dependencies[$1] ]] || { echo "$1 is no stage, expected one of: ${stage_names[*]}" >&2 && exit 2; }
  is_selected[$1]=1
  local dependency
  for dependency in ${dependencies[$1]}; do select_stage "$dependency"; done
}

# run_stages [NAME...] runs those stages and their dependencies, or all. It ends with their durations and their failures.
run_stages() {
  local name summaries=()
  (($# > 0)) || set -- "${stage_names[@]}"
  for name; do select_stage "$name"; done
  for name in "${stage_names[@]}"; do
    [[ -v is_selected[$name] ]] || continue
    summaries+=("$stage_directory/$name.summary")
    if ((is_concurrent)); then run_stage "$name" </dev/null & else run_stage "$name"; fi
  done
  wait
  printf '\n== durations\n'
  cat "${summaries[@]}"
  if [[ -s $stage_directory/failures ]]; then
    printf '\n== failures\n'
    (cd "$stage_directory" && grep -E '^ *(--- FAIL|FAIL\b.|not ok)' -- *.log) || true
    cat "$stage_directory/failures"
    return 1
  fi
  echo "all checks passed in $SECONDS s"
}

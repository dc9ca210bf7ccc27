#!/usr/bin/env bash
# Plants each bug of planted-bugs.txt in a copy of the project and checks that its test fails. Needs JDK 25 on PATH.
# Usage: testing/check-planted-bugs.sh [DESCRIPTION_PATTERN]. SEEDS (FIRST-LAST) and THREADS (4) size the simulations.
# With COMPILE_ONLY=1 it runs no test, and only checks that each bug still fits the sources.
set -euo pipefail
cd "$(dirname "$0")/.."
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
git ls-files -z --cached --others --exclude-standard | xargs -0 cp --parents -t "$work_directory"
cd "$work_directory"
./mvnw -q -B -pl testing -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath.txt

compile_files() {
  javac -proc:none -cp "$(cat testing/target/classpath.txt)" -d "${1%%/src/*}/target/classes" "$@"
}

# Runs the sed scripts in $1, which " ;; " separates, on the other arguments. Fails if one of them changes nothing.
apply_edits() {
  local edits=${1// ;; /$'\n'} edit checksums
  shift
  while read -r edit; do
    checksums=$(cksum "$@")
    sed -i "$edit" "$@" || return 1
    if [[ $(cksum "$@") == "$checksums" ]]; then
      echo "the edit $edit changes nothing in $*" >&2
      return 1
    fi
  done <<<"$edits"
}

run_test() {
  local test_file seeds=1-300
  if [[ $1 == RaftFaultSimulationTest ]]; then
    seeds=1-2000
  fi
  test_file=$(find -- * -name "$1.java")
  ./mvnw -q -B -pl "${test_file%%/*}" -am compile surefire:test -Dmaven.main.skip -Dtest="$1" \
    -Dsurefire.failIfNoSpecifiedTests=false -Dseeds="${SEEDS:-$seeds}" -DseedThreads="${THREADS:-4}" \
    -DstopAtFailure="${2/seeds failed/.}" </dev/null
}

exit_status=0
while IFS='|' read -r description test expected path_pattern script; do
  [[ $description != \#* && $description =~ ${1:-.} ]] || continue
  mapfile -t source_files < <(find . -path "./$path_pattern")
  if ((${#source_files[@]} == 0)); then
    echo "OUTDATED  $description: no file matches $path_pattern"
    exit_status=1
    continue
  fi
  for source_file in "${source_files[@]}"; do
    cp "$source_file" "$source_file.original"
  done
  if ! apply_edits "$script" "${source_files[@]}" || ! compile_files "${source_files[@]}"; then
    echo "OUTDATED  $description: the sed script no longer fits $path_pattern"
    exit_status=1
  elif [[ -n ${COMPILE_ONLY:-} ]]; then
    echo "compiled  $description"
  elif ! run_test "$test" "$expected" >test.log 2>&1 && grep -q "$expected" test.log; then
    echo "detected  $description: $(grep -m1 -oE '[0-9]+ of [0-9]+ seeds failed' test.log || echo "$test")"
  else
    echo "MISSED    $description: $(grep -m3 -E '^[0-9]+ seeds|ERROR' test.log | cut -c1-200)"
    exit_status=1
  fi
  for source_file in "${source_files[@]}"; do
    mv "$source_file.original" "$source_file"
  done
  compile_files "${source_files[@]}"
done <testing/planted-bugs.txt
exit $exit_status

#!/usr/bin/env bash
# Plants each bug of planted-bugs.txt in a copy of the sources and checks that its test fails.
# Usage: testing/check-planted-bugs.sh [DESCRIPTION_PATTERN]. SEEDS (default 1-150) and THREADS (4) size the simulations.
set -euo pipefail
cd "$(dirname "$0")/.."
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
git ls-files -z --cached --others --exclude-standard | xargs -0 cp --parents -t "$work_directory"
cd "$work_directory"

exit_status=0
while IFS='|' read -r description test expected path_pattern script; do
  [[ $description != \#* && $description =~ ${1:-.} ]] || continue
  source_file=$(find . -path "./$path_pattern")
  cp "$source_file" original.java
  sed -i "$script" "$source_file"
  if cmp -s "$source_file" original.java; then
    echo "OUTDATED  $description: the sed script no longer changes $source_file"
    exit_status=1
    continue
  fi
  ./mvnw -q -B -pl testing -am test -Dtest="$test" -Dsurefire.failIfNoSpecifiedTests=false \
    -Dmaven.compiler.useIncrementalCompilation=false \
    -Dseeds="${SEEDS:-1-150}" -DseedThreads="${THREADS:-4}" >test.log 2>&1 </dev/null || true
  if grep -q 'Tests run:.*FAILURE' test.log && grep -q "$expected" test.log; then
    echo "detected  $description: $(grep -oE '[0-9]+ of [0-9]+ seeds failed|Failures: [0-9]+, Errors: [0-9]+' test.log | sort | sed -n 1p)"
  else
    echo "MISSED    $description: $(grep -m3 -E '^[0-9]+ seeds|COMPILATION' test.log | cut -c1-200)"
    exit_status=1
  fi
  cp original.java "$source_file"
done <testing/planted-bugs.txt
exit $exit_status

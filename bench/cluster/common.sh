# shellcheck shell=bash
# Definitions shared by the scripts of a benchmark on separate machines. See docs/benchmark.md.
#
#   DOMICILE_COMMAND   the launcher of a release; default: that of this checkout

SCRIPT_DIRECTORY=$(cd -- "${BASH_SOURCE[0]%/*}" && pwd -P)
DOMICILE_COMMAND=${DOMICILE_COMMAND:-$SCRIPT_DIRECTORY/../../bin/domicile}

# Prints the header comment of the running script, and exits with status 2.
exit_with_usage() {
  sed -n '2,/^[^#]/s/^# \?//p' -- "$0" >&2
  exit 2
}

# Prints the JVM options of a process that writes its collector's log to directory $1.
get_java_options() {
  echo "${DOMICILE_JAVA_OPTIONS:-} -Xlog:gc,safepoint:file=$1/gc-%p.log:utctime"
}

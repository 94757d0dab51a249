# shellcheck shell=bash
# Functions shared by the scripts in bin/ and .ci/.

DOMICILE_HOME=$(cd -- "${BASH_SOURCE[0]%/*}/.." && pwd -P)

exit_with_error() {
  printf 'domicile: %s\n' "$1" >&2
  exit 1
}

# Exports JAVA_HOME as the first JDK 25 found. Returns 1 if there is none.
find_jdk() {
  local candidate
  for candidate in "${JAVA_HOME:-}" /usr/lib/jvm/* /usr/lib64/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    export_jdk "$candidate" && return 0
  done
  candidate=$(command -v java) && candidate=$(readlink -f -- "$candidate") && export_jdk "${candidate%/bin/java}"
}

# Exports JAVA_HOME as directory $1 if it holds Java 25, with javac if this is a source checkout.
export_jdk() {
  [[ -x $1/bin/java && -r $1/release && $(<"$1/release") =~ JAVA_VERSION=\"25[.\"] ]] || return 1
  [[ -x $1/bin/javac || ! -f $DOMICILE_HOME/pom.xml ]] || return 1
  export JAVA_HOME=$1
}

require_jdk() {
  find_jdk || exit_with_error "JDK 25 not found in JAVA_HOME (${JAVA_HOME:-unset}), the usual install directories or PATH.
Install your distribution's package (such as openjdk-25-jdk-headless), or download one from
https://adoptium.net/temurin/releases/?version=25 and set JAVA_HOME to its directory."
}

# Runs Maven in the checkout. The wrapper downloads Maven if none is installed.
run_maven() {
  local maven_command
  maven_command=$(command -v mvn) || maven_command=./mvnw
  (cd -- "$DOMICILE_HOME" && "$maven_command" --batch-mode --no-transfer-progress "$@")
}

# Builds cli/target/lib with Maven goals and options $@.
build_runtime_jars() {
  # The generated class of a former message type would not compile.
  rm -rf -- "$DOMICILE_HOME/protocol/target"
  run_maven --quiet -Djansi.mode=strip --threads 1C --projects cli --also-make -Dmaven.test.skip=true "$@"
}

#!/bin/sh
# Builds the package, installs it outside the checkout, and runs every test on that copy. Any warning of the compiler fails it.
# It needs Go, and the SDK of .NET 8 as `dotnet`. It uses no network and no home folder, and leaves no server running.
set -eu
cd "$(dirname "$0")"
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
export DOTNET_CLI_TELEMETRY_OPTOUT=1 DOTNET_NOLOGO=1 DOTNET_CLI_WORKLOAD_UPDATE_NOTIFY_DISABLE=1 DOTNET_SKIP_WORKLOAD_INTEGRITY_CHECK=1
export DOTNET_GENERATE_ASPNET_CERTIFICATE=false DOTNET_ADD_GLOBAL_TOOLS_TO_PATH=false DOTNET_SYSTEM_GLOBALIZATION_INVARIANT=1
export DOTNET_EnableDiagnostics=0 DOTNET_LTTNG=0 NUGET_PACKAGES="$work/packages"
mkdir "$work/dist" "$work/home" "$work/tmp"
tar -c --exclude bin --exclude obj Directory.Build.props nuget.config README.md src test examples bench | tar -x -C "$work"
# The commands that build take all their files from these folders.
run() { (cd "$work" && HOME="$work/home" DOTNET_CLI_HOME="$work/home" TMPDIR="$work/tmp" dotnet "$@" --disable-build-servers -maxCpuCount:1 --verbosity quiet); }
run pack src --output dist
rm -r "$work/src"
cat >"$work/users.proj" <<'END'
<Project>
  <Target Name="Build">
    <ItemGroup><User Include="**/*.csproj" /></ItemGroup>
    <MSBuild Projects="@(User)" Targets="Restore" Properties="Restoring=true" />
    <MSBuild Projects="@(User)" Properties="OutDir=$(MSBuildThisFileDirectory)programs/" />
  </Target>
</Project>
END
run build users.proj --no-restore
TEST_CSHARP="$work/programs" go test -timeout 40m -count 1 -run CSharp "$@" ../../internal/check/contract

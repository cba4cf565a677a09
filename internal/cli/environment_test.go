package cli

import (
	"context"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

// startServer runs a server that its other flags stop at once, with exit code 1, if its settings pass.
func startServer(t *testing.T, command string, variables ...string) (code int, messages string) {
	for _, variable := range variables {
		name, value, _ := strings.Cut(variable, "=")
		t.Setenv(name, value)
	}
	args := map[string][]string{
		"node":       {"--name", "n", "--membership", "127.0.0.1:1", "--cores=-1"},
		"membership": {"--listen", "127.0.0.1:1", "--peers", "127.0.0.1:2"},
		"up":         {"--memory", "1MiB"},
	}[command]
	var out strings.Builder
	code = Main(context.Background(), append([]string{command, "--dir", t.TempDir()}, args...), &Console{Out: &out, Err: &out})
	return code, out.String()
}

func TestAServerRefusesASettingThatItWouldMisread(t *testing.T) {
	for _, c := range []struct{ command, variable, want string }{
		{"membership", "CATENA_SHARD=600", "did you mean CATENA_SHARDS?"},
		{"up", "CATENA_SHARD=600", "did you mean CATENA_SHARDS?"},
		{"up", "CATENA_STANDIN_GRACE=1m", "did you mean CATENA_STAND_IN_GRACE?"},
		{"membership", "CATENA_SHRADS=600", "did you mean CATENA_SHARDS?"},
		{"membership", "CATENA_NUM_SHARDS=600", "did you mean CATENA_SHARDS?"},
		{"membership", "CATENA_SHARD_COUNT=600", "did you mean CATENA_SHARDS?"},
		{"membership", "catena_shards=600", "did you mean CATENA_SHARDS?"},
		{"membership", "\ufeffCATENA_SHARDS=600", `"\ufeffCATENA_SHARDS"`},
		{"membership", "CATENA_SHARDS =600", `"CATENA_SHARDS "`},
		{"membership", "export CATENA_SHARDS=600", "did you mean CATENA_SHARDS?"},
		{"membership", "CATENA_MIN-COPIES=3", "did you mean CATENA_MIN_COPIES?"},
		{"node", "CATENA_RACKS=rack1", "did you mean CATENA_RACK?"},
		{"node", "CATENA_RACK_ID=rack1", "did you mean CATENA_RACK?"},
		{"node", "CATENA_HOSTNAME=db1", "did you mean CATENA_HOST?"},
		{"node", "CATENA_MEM=1GiB", "did you mean CATENA_MEMORY?"},
		{"node", "CATENA_TLS_CRT=a", "did you mean CATENA_TLS_CERT?"},
		{"node", "CATENA_MEMORY=1,5GiB", "a comma may mark"},
		{"node", "CATENA_COPY_RATE=1Gb", "may mean bits"},
		{"node", "CATENA_TLS_CA=", "the path is empty"},
		{"membership", "CATENA_SHARDS=0x10", "not a whole number"},
		{"membership", "CATENA_STAND_IN_GRACE=0s", "--stand-in-grace must be more than zero"},
	} {
		t.Run(c.variable, func(t *testing.T) {
			if code, messages := startServer(t, c.command, c.variable); code != exitUsage || !strings.Contains(messages, c.want) {
				t.Errorf("%s ended with %d and %q, want %q", c.command, code, messages, c.want)
			}
		})
	}
}

func TestOtherVariablesDoNotStopAServer(t *testing.T) {
	variables := []string{"CATENA_CLUSTER=a:1", "CATENA_NODES=3", "CATENA_VERSION=1", "CATENA_NAMESPACE=prod", "CATENA_BACKUP_DIR=/b", "CATENA_DATA_DIR=/d"}
	for _, service := range []string{"CATENA", "CATENA_MEMBERSHIP", "CATENA_NODE", "CATENA_SHARD", "CATENA_0"} {
		for _, rest := range []string{
			"_SERVICE_HOST=10.0.0.9", "_SERVICE_PORT=7400", "_SERVICE_PORT_HTTP=7400", "_PORT=tcp://10.0.0.9:7400", "_PORT_7400_TCP=tcp://10.0.0.9:7400",
			"_PORT_7400_TCP_PROTO=tcp", "_PORT_7400_TCP_PORT=7400", "_PORT_7400_TCP_ADDR=10.0.0.9",
		} {
			variables = append(variables, service+rest)
		}
	}
	for command, want := range map[string]string{"node": "--cores is -1", "membership": "--peers must list", "up": "--memory is too small"} {
		t.Run(command, func(t *testing.T) {
			_, messages := startServer(t, command, variables...)
			if !strings.Contains(messages, want) || strings.Contains(messages, "_PORT") || strings.Contains(messages, "_SERVICE") {
				t.Errorf("it said %q, want %q", messages, want)
			}
			if command != "up" && !strings.Contains(messages, "CATENA_VERSION") {
				t.Errorf("it did not warn of a variable without effect: %q", messages)
			}
		})
	}
}

func TestNoVariableChangesWhatACommandMeans(t *testing.T) {
	ofTheWay := regexp.MustCompile(`^(cluster|cluster-id|insecure|timeout|parallel|tls-.*|s3-.*)$`)
	for _, command := range kong.Must(new(commands), kong.DefaultEnvars("CATENA")).Model.Children {
		if slices.Contains([]string{"node", "membership", "up", "demo", "bench"}, command.Name) {
			continue
		}
		for _, flag := range flagsUnder(command) {
			if len(flag.Envs) > 0 && !ofTheWay.MatchString(flag.Name) {
				t.Errorf("%s takes --%s from %s", command.Name, flag.Name, flag.Envs)
			}
		}
	}
}

func TestAFlagsVariableIsSpeltLikeTheFlag(t *testing.T) {
	for _, command := range kong.Must(new(commands), kong.DefaultEnvars("CATENA")).Model.Children {
		for _, flag := range flagsUnder(command) {
			if want := "CATENA_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_")); len(flag.Envs) > 0 && flag.Envs[0] != want {
				t.Errorf("%s takes --%s from %s, want %s", command.Name, flag.Name, flag.Envs, want)
			}
		}
	}
}

//go:build ignore

// This program takes the manifests through what the manual describes, under Kubernetes' own API server and
// controllers. It plays the scheduler and the kubelets. rehearse.sh builds and starts it.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

const (
	namespace = "catena"
	patience  = 10 * time.Minute
)

var (
	work     = flag.String("work", "", "a folder with the program")
	away     = flag.Duration("away", 8*time.Second, "how long a pod takes to come back")
	extraEnv = flag.String("env", "", "one more variable for each pod")

	servers = fmt.Sprintf("*.catena-member.%[1]s.svc,*.catena-node.%[1]s.svc,catena-node.%[1]s.svc", namespace)
)

func main() {
	flag.Parse()
	log.SetFlags(log.Ltime)
	must(exec.Command("ip", "link", "set", "lo", "up").Run())
	run(exec.Command(in("catena"), "certs", "ca", "--dir", in("certs")))
	run(exec.Command(in("catena"), "certs", "issue", "tls", "--role", "node", "--hosts", servers, "--dir", in("certs")))
	run(exec.Command(in("catena"), "certs", "issue", "ops", "--role", "admin", "--dir", in("certs")))
	must(os.WriteFile(in("hosts"), nil, 0o644))
	makeRoot("ops", "ops", "/etc/catena")
	startControlPlane()
	go playKubelets()

	log.Print("a cold start")
	run(kubectl("create", "namespace", namespace))
	run(kubectl("label", "namespace", namespace, "pod-security.kubernetes.io/enforce=restricted"))
	run(kubectl("apply", "--validate=strict", "-k", "."))
	run(updateScript())
	run(operator("status"))

	guarded.Store(true)
	updateAndUndo()
	drainBesideAPausedNode()
	guarded.Store(false)
	restartBesideAnAbsentNode()
	scaleDownAndUp()

	log.Print("a cold start with data")
	deletePods(podNames()...)
	run(updateScript())
	run(operator("verify"))
	log.Print("all is well")
}

func updateAndUndo() {
	log.Print("an update of both sets under load, which is undone while a node is away")
	updated := make(chan struct{})
	go func() {
		defer close(updated)
		time.Sleep(5 * time.Second)
		run(kubectl("set", "image", "statefulset/catena-member", "statefulset/catena-node", "catena=registry.example/catena:next"))
		script := updateScript()
		must(script.Start())
		await("the turn of catena-node-1", func() bool { return running("catena-node-1") == nil })
		run(kubectl("rollout", "undo", "statefulset/catena-node"))
		must(script.Wait())
	}()
	if failures := trade(updated); failures > 0 {
		log.Fatalf("%d calls have failed", failures)
	}
}

func drainBesideAPausedNode() {
	log.Print("a drain that waits for a paused node to catch up")
	paused := running("catena-node-1")
	must(paused.process.Process.Signal(syscall.SIGSTOP))
	await("the paused pod to be unready", func() bool { return !paused.ready.Load() })
	for i := range 32 {
		put := []string{"/catena", "put", fmt.Sprint("saves-", i), "save", strings.Repeat("x", 100_000)}
		await("a save", func() bool { return running("catena-node-0").command(put).Run() == nil })
	}
	if evict("catena-node-0") == nil {
		log.Fatal("the budget lets a second pod go")
	}
	must(paused.process.Process.Signal(syscall.SIGCONT))
	await("the eviction", func() bool { return evict("catena-node-0") == nil })
	await("the evicted pod to stop", func() bool { return running("catena-node-0") == nil })
	run(updateScript())
}

func restartBesideAnAbsentNode() {
	log.Print("a node restarts while another is away")
	heldBack.Store("catena-node-0")
	deletePods("catena-node-0", "catena-node-1")
	await("the restart", func() bool { return running("catena-node-1") != nil })
	restarted := running("catena-node-1")
	await("a write", func() bool {
		return restarted.command([]string{"/catena", "add", "p", "n", "1", "--id", "once"}).Run() == nil
	})
	if restarted.passes(restarted.container().StartupProbe) {
		log.Fatal("it is ready, although no process can be stopped")
	}
	log.Print("it serves, and is not ready")
	heldBack.Store("")
	run(updateScript())
}

func scaleDownAndUp() {
	log.Print("three nodes are added, removed, and added again")
	grow := func() {
		run(kubectl("scale", "statefulset/catena-node", "--replicas=6"))
		run(updateScript())
		run(operator("wait", "--nodes", "6"))
	}
	grow()
	leaving := []string{"catena-node-3", "catena-node-4", "catena-node-5"}
	for _, name := range leaving {
		run(operator("drain", name))
	}
	run(operator("wait"))
	run(kubectl("scale", "statefulset/catena-node", "--replicas=3"))
	for _, name := range leaving {
		await(name+" to stop", func() bool { return running(name) == nil })
		run(operator("remove", name))
		run(kubectl("delete", "pvc", "data-"+name))
	}
	grow()
}

// deletePods returns once their processes have ended. kubectl's own wait can take a successor of the same name for the pod.
func deletePods(names ...string) {
	var doomed []*pod
	for _, name := range names {
		doomed = append(doomed, running(name))
	}
	run(kubectl(append([]string{"delete", "pods", "--wait=false"}, names...)...))
	for _, p := range doomed {
		await(p.Name+" to stop", func() bool { return running(p.Name) != p })
	}
}

// trade runs audited benchmarks until it is told to end, and counts the calls that fail.
func trade(end chan struct{}) (failures int) {
	for {
		bench := operator("bench", "trade", "--realms", "50", "--players", "200", "--rate", "2000", "--duration", "40s", "--warm-up", "0s", "--json")
		bench.Stderr = os.Stderr
		out, err := bench.Output()
		var report struct {
			Errors int     `json:"errors"`
			MaxMS  float64 `json:"max_ms"`
		}
		must(errors.Join(err, json.Unmarshal(out, &report)))
		log.Printf("the audit is right, %d calls have failed, and the slowest took %.0f ms", report.Errors, report.MaxMS)
		failures += report.Errors
		select {
		case <-end:
			return failures
		default:
		}
	}
}

func in(parts ...string) string { return filepath.Join(*work, filepath.Join(parts...)) }

func await(what string, holds func() bool) {
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			log.Fatalf("gave up waiting for %s", what)
		}
	}
}

func run(cmd *exec.Cmd) {
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	must(cmd.Run())
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

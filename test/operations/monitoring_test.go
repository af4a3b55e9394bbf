package operations_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

const (
	rulesPath     = repositoryRoot + "/deploy/prometheus/alerts.yml"
	dashboardPath = repositoryRoot + "/deploy/grafana/dashboard.json"
)

var metricNamePattern = regexp.MustCompile(`cowstore_\w+`)

// fetchURL returns status 0 if the request fails.
func fetchURL(address, path string) (status int, body string) {
	response, err := http.Get("http://" + address + path)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	content, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(content)
}

func waitForReadiness(t *testing.T, target devcluster.Node, expectedStatus int, expectedText string) {
	t.Helper()
	waitUntil(t, fmt.Sprintf("/readyz of %s answers %d %q", target.Name, expectedStatus, expectedText), func() bool {
		status, body := fetchURL(target.MetricsAddress, "/readyz")
		return status == expectedStatus && strings.Contains(body, expectedText)
	})
}

func TestReadinessFollowsTheQuorum(t *testing.T) {
	f := startFixture(t, 3)
	replicas, server := f.listNodes(catalogRole), f.listNodes(blockServerRole)[0]
	f.killNodes(replicas[1:]...)
	waitForReadiness(t, replicas[0], http.StatusServiceUnavailable, "no leader")
	waitForReadiness(t, server, http.StatusServiceUnavailable, "no catalog leader")
	status, _ := fetchURL(server.MetricsAddress, "/healthz")
	require.Equal(t, http.StatusOK, status)
	_, scraped := fetchURL(replicas[0].MetricsAddress, "/metrics")
	require.Contains(t, scraped, "cowstore_raft_leader 0")
	require.NotContains(t, scraped, "cowstore_cluster_healthy")
	require.Contains(t, f.MustFail(t, exitFailure, "status", "--wait", "--timeout", "1s"), "not healthy")

	f.startNodes(replicas[1])
	waitForReadiness(t, replicas[0], http.StatusOK, "ok")
	waitForReadiness(t, server, http.StatusOK, "ok")
}

func TestAlertRules(t *testing.T) {
	clustertest.RequirePrograms(t, "promtool")
	runProgram(t, exec.Command("promtool", "check", "rules", "--lint-fatal", rulesPath))
	runProgram(t, exec.Command("promtool", "test", "rules", filepath.Join(filepath.Dir(rulesPath), "alerts_test.yml")))
}

// startPrometheus returns the address of a Prometheus server that discovers every node from two catalog replicas.
func (f *fixture) startPrometheus() string {
	var sources []string
	for _, replica := range f.listNodes(catalogRole)[:2] {
		sources = append(sources, fmt.Sprintf("{url: 'http://%s/targets', refresh_interval: 2s}", replica.MetricsAddress))
	}
	address, err := devcluster.AddressSet{}.AllocateAddress()
	require.NoError(f.t, err)
	command := exec.CommandContext(f.t.Context(), "prometheus",
		"--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address="+address)
	command.Dir, command.SysProcAttr = f.t.TempDir(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	configuration := fmt.Appendf(nil,
		"scrape_configs: [{job_name: cowstore, scrape_interval: 2s, http_sd_configs: [%s]}]",
		strings.Join(sources, ", "))
	require.NoError(f.t, os.WriteFile(filepath.Join(command.Dir, "prometheus.yml"), configuration, 0o600))
	require.NoError(f.t, command.Start())
	f.t.Cleanup(func() { _ = command.Wait() })
	return address
}

// queryPrometheus returns the values of an instant query, without NaN, or none if the server is not ready.
func queryPrometheus(t *testing.T, address, expression string) (values []string) {
	status, body := fetchURL(address, "/api/v1/query?query="+url.QueryEscape(expression))
	if status == 0 || status == http.StatusServiceUnavailable {
		return nil
	}
	require.Equal(t, http.StatusOK, status, "%s: %s", expression, body)
	var response struct {
		Data struct{ Result []struct{ Value [2]any } }
	}
	require.NoError(t, json.Unmarshal([]byte(body), &response))
	for _, sample := range response.Data.Result {
		if value := sample.Value[1].(string); value != "NaN" {
			values = append(values, value)
		}
	}
	return values
}

func listDashboardQueries(t *testing.T) (queries []string) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal([]byte(readText(t, dashboardPath)), &dashboard))
	for _, panel := range dashboard.Panels {
		require.NotEmpty(t, panel.Targets)
		for _, target := range panel.Targets {
			queries = append(queries, strings.ReplaceAll(target.Expr, "$__rate_interval", "5m"))
		}
	}
	require.NotEmpty(t, queries)
	return queries
}

func TestDashboardAndRulesOnARealPrometheus(t *testing.T) {
	clustertest.RequirePrograms(t, "prometheus", "promtool")
	f := startFixture(t, 3)
	f.MustRun(t, "catalog", "backup-schedule", "--directory", filepath.Dir(f.AdminConfigPath()))
	address := f.startPrometheus()

	for _, query := range append(listDashboardQueries(t), metricNamePattern.FindAllString(readText(t, rulesPath), -1)...) {
		waitUntil(t, query+" has a result", func() bool {
			if len(queryPrometheus(t, address, query)) > 0 {
				return true
			}
			f.putFile(fmt.Sprint("/file", len(f.contents)), 1)
			f.Run(t, "stat", "/absent")
			return false
		})
	}
	for query, expected := range map[string]int{
		`sum(cowstore_commits_total{outcome="committed"})`:                  len(f.contents),
		`count(up{node=~"block-server-.*", node_role="block-server"} == 1)`: 3,
		`count(cowstore_cluster_healthy)`:                                   1,
		`sum(cowstore_cluster_node_up)`:                                     8,
	} {
		waitUntil(t, fmt.Sprint(query, " is ", expected), func() bool {
			return slices.Equal(queryPrometheus(t, address, query), []string{fmt.Sprint(expected)})
		})
	}

	documentedNames := metricNamePattern.FindAllString(readText(t, repositoryRoot+"/docs/operations/monitoring.md"), -1)
	for _, target := range append(f.listNodes(catalogRole), f.listNodes(blockServerRole)[0], f.listNodes("proxy")[0]) {
		_, scraped := fetchURL(target.MetricsAddress, "/metrics")
		lint := exec.Command("promtool", "check", "metrics")
		lint.Stdin = strings.NewReader(scraped)
		runProgram(t, lint)
		for _, declaration := range regexp.MustCompile(`# TYPE (cowstore_\w+)`).FindAllStringSubmatch(scraped, -1) {
			require.Contains(t, documentedNames, declaration[1])
		}
	}
}

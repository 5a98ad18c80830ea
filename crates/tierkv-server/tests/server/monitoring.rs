//! Metrics, `SLOWLOG`, and the alert rules and dashboard under `deploy/`.

use std::io::Write;
use std::process::{Command, Stdio};
use std::time::Duration;

use promql_parser::label::MatchOp;
use promql_parser::parser::{Expr, LabelModifier, MatrixSelector};
use promql_parser::util::{ExprVisitor, walk_expr};
use tierkv_server::ServerConfig;

use crate::harness::{Deployment, start_single_node};
use crate::pipelines::create_cold_deployment;

#[tokio::test(start_paused = true)]
async fn monitoring_counts_commands_and_never_shows_data() {
    let slowlog_threshold = Duration::from_millis(10);
    let node = start_single_node(ServerConfig {
        slowlog_threshold: slowlog_threshold.into(),
        ..ServerConfig::default()
    })
    .await;
    let mut client = node.connect();
    let steps =
        [("SET {foo}marker marker", "+OK"), ("GET {foo}marker", "$marker"), ("SLOWLOG LEN", ":1")];
    client.check_steps(false, &steps).await;

    let slow_log = client.call("SLOWLOG GET").await;
    assert!(slow_log.ends_with("*[$set $slot=12182] $client:1 $]]"), "{slow_log}");
    let metrics = node.server.render_metrics();
    for (command, tier) in [("get", "ram"), ("set", "commit")] {
        let line = format!(
            "tierkv_command_duration_seconds_count{{command=\"{command}\",tier=\"{tier}\"}} 1\n"
        );
        assert!(metrics.contains(&line), "{metrics}");
    }
    let (info, status) = (client.call("INFO all").await, client.call("TIERKV STATUS").await);
    assert!(info.contains("cmdstat_get:calls=1,") && info.contains("db0:keys=1,"), "{info}");
    assert!([&slow_log, &metrics, &info, &status].iter().all(|text| !text.contains("marker")));
    let status: serde_json::Value = serde_json::from_str(&status[1..]).unwrap();
    assert_eq!(status["server"]["commands_total_by_tier"]["ram"], 1);
    client.check_pipeline(&[("SLOWLOG RESET", "+OK"), ("SLOWLOG GET -1", "*[]")]).await;
}

const DEPLOY_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");

fn read_deploy_file(path: &str) -> String {
    std::fs::read_to_string(format!("{DEPLOY_DIRECTORY}/{path}")).unwrap()
}

/// Returns the metrics of a node that has served each tier, and has a hot slot.
async fn collect_metrics() -> String {
    let deployment = Deployment { disk_cache_bytes: 1 << 20, ..create_cold_deployment() };
    let [node] = deployment.start_nodes().await;
    let mut client = node.connect();
    client.call(&format!("SET key {}", "v".repeat(100_000))).await;
    tokio::time::sleep(Duration::from_secs(5)).await;
    client.run_pipeline(&["GET key", "GET absent"]).await;
    client.run_pipeline(&["GET absent"; 5000]).await;
    tokio::time::sleep(Duration::from_secs(10)).await;
    node.server.render_metrics()
}

/// Fails with the first metric, label or label value of a query that the node does not export.
struct QueryChecker<'a>(&'a str);

impl ExprVisitor for QueryChecker<'_> {
    type Error = String;

    fn pre_visit(&mut self, expression: &Expr) -> Result<bool, String> {
        const SCRAPE_LABELS: [&str; 2] = ["job", "instance"];
        let selector = match expression {
            Expr::VectorSelector(vs) | Expr::MatrixSelector(MatrixSelector { vs, .. }) => vs,
            Expr::Aggregate(aggregate) => {
                let labels = aggregate
                    .modifier
                    .iter()
                    .flat_map(|modifier| &LabelModifier::labels(modifier).labels);
                let mut labels = labels.filter(|label| !SCRAPE_LABELS.contains(&label.as_str()));
                let unknown = labels.find(|label| !self.0.contains(&format!("{label}=\"")));
                return unknown.map_or(Ok(true), |label| Err(label.clone()));
            }
            _ => return Ok(true),
        };
        let name = selector.name.clone().unwrap();
        if name == "ALERTS" {
            return Ok(true);
        }
        let series: Vec<_> =
            self.0.lines().filter(|line| line.split(['{', ' ']).next() == Some(&name)).collect();
        if series.is_empty() && name != "up" {
            return Err(name);
        }
        let matchers = selector.matchers.matchers.iter();
        for matcher in matchers.filter(|matcher| !SCRAPE_LABELS.contains(&matcher.name.as_str())) {
            assert!(matches!(matcher.op, MatchOp::Equal | MatchOp::Re(_)));
            for value in matcher.value.split('|') {
                let label = format!("{}=\"{value}\"", matcher.name);
                if !series.iter().any(|line| line.contains(&label)) {
                    return Err(label);
                }
            }
        }
        Ok(true)
    }
}

#[tokio::test(start_paused = true)]
async fn dashboard_alerts_and_manual_use_only_exported_metrics() {
    let metrics = collect_metrics().await;
    let check_query = |query: &str| {
        let expression = promql_parser::parser::parse(&query.replace("$__rate_interval", "1m"))?;
        walk_expr(&mut QueryChecker(&metrics), &expression)
    };
    assert!(check_query("sum(rate(tierkv_no_such_total[1m]))").is_err());
    assert!(check_query("tierkv_server_errors_total{code=~'OOM|OTHER'}").is_err());

    let dashboard: serde_json::Value =
        serde_json::from_str(&read_deploy_file("grafana/tierkv.json")).unwrap();
    let panels = dashboard["panels"].as_array().unwrap();
    let targets = panels.iter().flat_map(|panel| panel["targets"].as_array().unwrap());
    let alerts =
        yaml_rust2::YamlLoader::load_from_str(&read_deploy_file("prometheus/alerts.yml")).unwrap();
    let rules = alerts[0]["groups"][0]["rules"].as_vec().unwrap();
    let manual = read_deploy_file("../docs/reference/monitoring.md");
    let is_metric_name = |text: &&str| text.starts_with("tierkv_") && !text.contains(['<', '*']);
    let queries = (targets.map(|target| target["expr"].as_str().unwrap()))
        .chain(rules.iter().map(|rule| rule["expr"].as_str().unwrap()))
        .chain(manual.split('`').filter(is_metric_name));
    let results: Vec<_> = queries.map(check_query).collect();
    let errors: Vec<_> = results.iter().filter_map(|result| result.as_ref().err()).collect();
    assert!(errors.is_empty() && results.len() > 60, "{errors:?}");
}

#[tokio::test(start_paused = true)]
#[ignore = "needs promtool on PATH"]
async fn promtool_accepts_the_metrics_and_the_alert_rules() {
    let run_promtool = |arguments: &[&str], input: &str| {
        let mut command = Command::new("promtool");
        command.args(arguments).current_dir(format!("{DEPLOY_DIRECTORY}/prometheus"));
        let mut child = command.stdin(Stdio::piped()).spawn().expect("promtool is on PATH");
        child.stdin.take().unwrap().write_all(input.as_bytes()).unwrap();
        assert!(child.wait().unwrap().success(), "promtool {arguments:?}");
    };
    run_promtool(&["check", "rules", "alerts.yml"], "");
    run_promtool(&["test", "rules", "alerts_test.yml"], "");
    run_promtool(&["check", "metrics"], &collect_metrics().await);
}

//! `tierkv warm` and `import --warm`.

use super::*;

#[test]
fn import_and_warm_make_the_rows_of_a_prefix_hot_on_every_node() {
    let fixture = Fixture { cluster: Cluster::start(2, 5, ""), directory: TempDir::new().unwrap() };
    let rows: String = (0..300).map(|index| format!("{index},{index:01000}\n")).collect();
    fixture.write_file("rows.csv", format!("key,score\n{rows}"));
    fixture.assert_import_fails("rows.csv --warm", "--warm needs --key-prefix");
    let count_hot_tables = || fixture.cluster.sum_statistic("/disk_cache/hot_row_bytes") / 300_000;
    fixture.run_import("rows.csv --key-prefix v1:");
    assert_eq!(count_hot_tables(), 0);
    let output = fixture.run_import("rows.csv --key-prefix v2: --warm");
    assert!(output.contains("\nWarmed "), "{output}");
    wait_until("the levels of one table", || count_hot_tables() == 1);

    let address = fixture.cluster.get_address(1);
    let output =
        create_command().args(["warm", "--address", &address, "--prefix", "v1:"]).output().unwrap();
    assert!(output.status.success() && String::from_utf8(output.stderr).unwrap().contains("0%: "));
    wait_until("the levels of both tables", || count_hot_tables() == 2);
    let status = run_to_success(create_command().args(["status", "--address", &address]));
    assert!(status.contains("HOT SET  FROM RAM  FROM SSD  FROM STORE"), "{status}");
}

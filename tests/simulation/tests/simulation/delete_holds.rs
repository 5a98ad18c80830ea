//! A proxy delivers an abandoned write after the delete of its key, and then its close (A8).

use std::sync::Arc;
use std::time::Duration;

use tierkv_server::Port;
use tierkv_simulation::abandonment::Rows;
use tierkv_simulation::resp::Connection;
use tierkv_simulation::world::World;
use tokio::time::sleep;

use crate::stage::{SECOND, Stage, check_rule, create_parameters};

const CLOSE_DELAY: Duration = Duration::from_millis(200);

fn list_routes(stage: &Stage) -> [(usize, Port); 3] {
    [(stage.owner, Port::Cluster), (stage.owner, Port::Proxy), (stage.others[0], Port::Proxy)]
}

fn open_connection(world: &World, (index, port): (usize, Port)) -> Connection {
    Connection::new(world.get_process(index).connect_to_port(port, 0).unwrap())
}

async fn exchange_ping(connection: &mut Connection) {
    connection.send_commands(["PING".to_owned()].iter()).await;
    connection.receive_reply().await;
}

async fn check_late_delivery(stage: &mut Stage, rows: &Rows, connection: Connection) {
    rows.deliver_before_close(connection, CLOSE_DELAY).await;
    sleep(2 * SECOND).await;
    rows.check_deleted(&mut stage.client).await;
}

#[test]
fn write_of_a_pooled_connection_waits_for_its_close() {
    async fn run<const HAS_EARLIER_PART: bool>(world: Arc<World>) {
        let mut stage = Stage::start(world.clone()).await;
        for route in list_routes(&stage) {
            let (rows, mut connection) = (Rows::new(&world, 0, 3), open_connection(&world, route));
            exchange_ping(&mut connection).await;
            sleep(SECOND).await;
            rows.retry_and_delete(&mut stage.client).await;
            sleep(stage.client.random.draw_duration(1, 90_000)).await;
            if HAS_EARLIER_PART {
                exchange_ping(&mut connection).await;
                sleep(CLOSE_DELAY).await;
            }
            check_late_delivery(&mut stage, &rows, connection).await;
        }
    }
    check_rule("no_delete_hold", create_parameters(3), run::<false>);
    check_rule("reply_dates_its_pipeline", create_parameters(3), run::<true>);
}

#[test]
fn write_that_a_proxy_buffered_before_connecting_waits_for_its_close() {
    check_rule("first_request_is_new", create_parameters(3), |world| async move {
        let mut stage = Stage::start(world.clone()).await;
        for route in list_routes(&stage) {
            let rows = Rows::new(&world, 0, 3);
            rows.retry_and_delete(&mut stage.client).await;
            sleep(stage.client.random.draw_duration(1, 55_000)).await;
            check_late_delivery(&mut stage, &rows, open_connection(&world, route)).await;
        }
    });
}

#[test]
fn write_waits_for_its_close_if_the_previous_owner_took_the_delete() {
    check_rule("no_hold_after_move", create_parameters(3), |world| async move {
        let (mut stage, rows) = (Stage::start(world.clone()).await, Rows::new(&world, 0, 3));
        let mut connection = open_connection(&world, (stage.others[0], Port::Proxy));
        exchange_ping(&mut connection).await;
        sleep(SECOND).await;
        rows.retry_and_delete(&mut stage.client).await;
        world.shut_down_node(stage.owner).await;
        stage.wait_for_successor().await.unwrap();
        check_late_delivery(&mut stage, &rows, connection).await;
    });
}

//! Listings that omit names.

use tierkv_store::{Fault, FaultRule, ListedName, Priority};

use crate::create_store;

fn parse_number(name: &str) -> ListedName<u32> {
    name.parse().map_or(ListedName::Malformed, ListedName::Selected)
}

#[tokio::test(start_paused = true)]
async fn incomplete_listings_are_repeated_and_then_an_error() {
    let (backend, store) = create_store(1);
    (0..500).for_each(|number| backend.write_object(&format!("log/{number}"), ""));
    backend.write_object("log/foreign-object", "");
    for fault_count in 0..4 {
        backend.set_faults([FaultRule::new(Fault::OmitListEntry).with_count(fault_count)]);
        let numbers = store.list_confirmed("log/", Priority::Commit, parse_number).await.unwrap();
        assert!(numbers.into_iter().eq(0..500));
    }
    backend.set_faults([FaultRule::new(Fault::OmitListEntry)]);
    let error = store.list_confirmed("log/", Priority::Commit, parse_number).await.unwrap_err();
    assert!(error.to_string().contains("listings disagreed"), "{error}");
}

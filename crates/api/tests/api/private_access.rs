use std::net::TcpListener;
use std::time::Duration;

use meterchain_api::ApiConfig;
use meterchain_models::NodeStatus;
use reqwest::{Certificate, Client, Version};

use crate::server::{create_config, get_error, run_with_config};

#[test]
fn metrics_and_snapshots_are_served_only_on_the_admin_address() {
    // No other test listens on this loopback address, so the port stays free.
    let admin_address = TcpListener::bind("127.0.0.2:0")
        .or_else(|_| TcpListener::bind("127.0.0.1:0"))
        .unwrap()
        .local_addr()
        .unwrap();
    let config = ApiConfig {
        admin_address: Some(admin_address),
        cors_origins: vec!["*".into()],
        public_admin_routes: Some(false),
        ..create_config()
    };
    run_with_config(config, async |server| {
        for (path, admin_status) in [
            ("/metrics", 200),
            ("/v1/snapshots", 404),
            ("/v1/snapshots/1/parts/0", 404),
        ] {
            assert_eq!(get_error(server.build_get(path)).await, "403 admin_only");
            let request = server.client.get(format!("http://{admin_address}{path}"));
            let response = request
                .header("Origin", "https://other.example")
                .send()
                .await
                .unwrap();
            assert_eq!(response.status(), admin_status);
            assert!(
                !response
                    .headers()
                    .contains_key("access-control-allow-origin")
            );
        }
        let request = server
            .client
            .get(format!("http://{admin_address}/v1/accounts/player0"));
        assert_eq!(request.send().await.unwrap().status(), 200);
    });
}

#[test]
fn tls_negotiates_http2_or_http1_refuses_cleartext_and_reloads() {
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let (certificate_file, key_file) = (
        directory.path().join("cert.pem"),
        directory.path().join("key.pem"),
    );
    std::fs::write(&certificate_file, identity.cert.pem()).unwrap();
    std::fs::write(&key_file, identity.signing_key.serialize_pem()).unwrap();
    let config = ApiConfig {
        tls_certificate_file: Some(certificate_file.clone()),
        tls_key_file: Some(key_file.clone()),
        ..create_config()
    };
    run_with_config(config, async |server| {
        let create_builder = || {
            Client::builder()
                .no_proxy()
                .tls_certs_only([Certificate::from_der(identity.cert.der()).unwrap()])
        };
        for (builder, version) in [
            (create_builder(), Version::HTTP_2),
            (create_builder().http1_only(), Version::HTTP_11),
        ] {
            let url = format!("{}/v1/status", server.url.replace("http:", "https:"));
            let response = builder.build().unwrap().get(url).send().await.unwrap();
            assert_eq!(response.version(), version);
            let status: NodeStatus =
                serde_json::from_slice(&response.bytes().await.unwrap()).unwrap();
            assert!(status.ready);
        }
        assert!(server.build_get("/v1/status").send().await.is_err());

        let is_served = async |certificate: &rcgen::Certificate| {
            let root = Certificate::from_der(certificate.der()).unwrap();
            let client = Client::builder().no_proxy().tls_certs_only([root]);
            let url = format!("{}/v1/status", server.url.replace("http:", "https:"));
            client.build().unwrap().get(url).send().await.is_ok()
        };
        let renewed = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        std::fs::write(&certificate_file, renewed.cert.pem()).unwrap();
        server.api.reload_certificate();
        tokio::time::sleep(Duration::from_millis(100)).await;
        assert!(
            is_served(&identity.cert).await,
            "the key is not renewed yet"
        );
        std::fs::write(&key_file, renewed.signing_key.serialize_pem()).unwrap();
        server.api.reload_certificate();
        while !is_served(&renewed.cert).await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    });
}

#[test]
fn forwarded_address_grants_no_admin_access() {
    let config = ApiConfig {
        trusted_proxies: vec!["127.0.0.1".parse().unwrap()],
        admin_address: Some(([127, 0, 0, 1], 0).into()),
        public_admin_routes: Some(false),
        ..create_config()
    };
    run_with_config(config, async |server| {
        let request = server
            .build_get("/metrics")
            .header("X-Forwarded-For", "0.0.0.0");
        assert_eq!(get_error(request).await, "403 admin_only");
    });
}

apiVersion: v2
name: terrace-agent
description: A Terrace agent on each node, which scrapes that node's pods
version: 1.0.0
home: https://github.com/pellucid-freight/terrace

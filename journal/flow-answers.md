# Answering questions about flows

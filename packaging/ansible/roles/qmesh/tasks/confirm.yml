---
- name: Require that the host refused no manifest
  ansible.builtin.assert:
    that: qmesh_refusals | length == 0
    fail_msg: "{{ qmesh_refusals | first | default('') }}"
    quiet: true

- name: Check
  ansible.builtin.import_tasks: check.yml

- name: Require the office's newest manifest
  ansible.builtin.assert:
    that: qmesh_ready.stdout | regex_search('manifest ([0-9]+),', '\\1') | first | int >= qmesh_manifests | length
    fail_msg: "{{ inventory_hostname }} runs without the office's newest manifest, so run this again"
    quiet: true
  when: not ansible_check_mode
